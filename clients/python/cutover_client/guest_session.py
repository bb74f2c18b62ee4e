"""Pipelined guest calls that each take effect once, wherever the VM is."""

import collections
import contextlib
import itertools
import math
import queue
import random
import secrets
import threading
import time
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import grpc
from cutover.v1 import api_pb2, guest_pb2

from cutover_client.connection import CutoverError
from cutover_client.locator import ConnectionWait, DepartureCheck, VmLocator

# The limits of GuestCallBatch.
MAX_CALL_COUNT = 4096
MAX_DATA_BYTES = 2 << 20
MAX_CALL_DATA_BYTES = 1 << 20
POLL_INTERVAL_SECONDS = 0.04
MAX_RETRY_DELAY_SECONDS = 0.1
# A host that is short of memory refuses large calls only after it has received them. If all of its
# clients resent theirs at once, hardly any would complete.
MIN_BACKOFF_DATA_BYTES = 64 << 10
MAX_RESEND_DELAY_SECONDS = 4.0
END_SESSION_TIMEOUT_SECONDS = 0.2
# If the VM misses the end of a session, another client may get its last ports again.
END_SESSION_WITH_PORTS_TIMEOUT_SECONDS = 5.0
# Well below the 5 minutes after which a VM may forget a client.
MAX_IDLE_SECONDS = 30.0


def count_data_bytes(call: Any) -> int:
    return len(call.data) + len(call.remote.encode())


def create_call_without_effect() -> Any:
    return guest_pb2.GuestCall(operation="GET_PORT", port=1)


class GuestStream:
    """One StreamGuest call to the VM's last known owner."""

    def __init__(self, locator: VmLocator, confirmed_sequence: int) -> None:
        self.written_sequence = self.written_confirmation = confirmed_sequence
        # In both directions.
        self.message_count = 0
        self._locator = locator
        self._address = locator.address
        self._channel = locator.connection.get_channel(self._address)
        self._requests: queue.SimpleQueue[bytes] = queue.SimpleQueue()
        self._replies: queue.SimpleQueue[Any] = queue.SimpleQueue()
        self._call = locator.connection.open_stream(
            self._address,
            "Cutover/StreamGuest",
            iter(self._requests.get, b""),
            api_pb2.GuestReplyBatch,
        )
        # gRPC's iterator has no timeout.
        threading.Thread(target=self._receive_replies, daemon=True).start()

    def close(self) -> None:
        self._call.cancel()
        self._requests.put(b"")

    def has_current_channel(self) -> bool:
        return self._locator.connection.get_channel(self._address) is self._channel

    def write_batch(self, batch: Any) -> None:
        self._requests.put(batch.SerializeToString())
        self.written_sequence += len(batch.calls)
        self.written_confirmation = batch.confirmed_sequence
        self.message_count += 1

    def read_replies(self, has_vm_left: DepartureCheck) -> Sequence[Any]:
        while True:
            try:
                item = self._replies.get(timeout=POLL_INTERVAL_SECONDS)
            except queue.Empty:
                item = None
            if isinstance(item, grpc.RpcError):
                raise self._locator.connection.convert_error(self._address, item)
            if item is not None and item.is_challenge:
                answer = api_pb2.GuestCallBatch(answers_challenge=True)
                self._requests.put(answer.SerializeToString())
            elif item is not None:
                self.message_count += 1
                return list(item.replies)
            elif has_vm_left():
                raise CutoverError("UNAVAILABLE", "the VM has left its host")

    def _receive_replies(self) -> None:
        try:
            for batch in self._call:
                self._replies.put(batch)
        except grpc.RpcError as error:
            self._replies.put(error)


class GuestSession:
    """The client's side of the protocol that GuestCallBatch describes."""

    def __init__(self, locator: VmLocator, allow_reordering: bool) -> None:
        self._locator = locator
        self._allow_reordering = allow_reordering
        self._client_id = secrets.randbits(64) or 1
        self._stream: GuestStream | None = None
        self._is_owner_known = False
        self._is_closed = False
        # Only the iterator of the latest run_calls owns the calls.
        self._run_count = 0
        # The calls after `_confirmed_sequence`. Those up to `_sent_sequence` may have run.
        self._calls: collections.deque[Any] = collections.deque()
        self._confirmed_sequence = 0
        self._sent_sequence = 0
        # The last call whose reply the caller has been given.
        self._delivered_sequence = 0
        self._end_timeout_seconds = END_SESSION_TIMEOUT_SECONDS
        self._data_bytes = 0
        # A host that is short of memory may refuse many calls at once for good, and yet take a few.
        self._max_sent_call_count = MAX_CALL_COUNT
        self._oldest_call_start = 0.0
        self._connection_wait = ConnectionWait(self._count_transfer_bytes)
        # True if `_resume` must precede `_calls`, none of which has been sent.
        self._must_resume = False
        # When `_calls` last stopped being empty, and that time as of the last reply. They are
        # wall-clock times, since time.monotonic() stops while the machine is suspended.
        self._first_call_time = self._last_contact_time = time.time()
        # A VM cannot tell call 1 of a forgotten client from that of a new one, so it has no effect.
        list(self.run_calls([create_call_without_effect()]))

    def close(self) -> None:
        """Frees the session's state in the VM, best effort.

        The ports of replies that the caller has not been given become pending again.
        """
        was_closed, self._is_closed = self._is_closed, True
        try:
            if not was_closed and self._is_owner_known:
                with contextlib.suppress(CutoverError):
                    self._end_session()
        finally:
            self._close_stream()

    def run_calls(self, calls: Iterable[Any]) -> Iterator[Any]:
        if self._is_closed or self._has_undelivered_replies():
            raise ValueError("the session is closed, or another run_calls is in progress")
        remaining_calls = iter(calls)
        replies: Sequence[Any] = ()
        run_number = self._run_count = self._run_count + 1
        try:
            while run_number == self._run_count and self._add_calls(remaining_calls):
                if self._is_closed:
                    raise ValueError("the session is closed")
                if self._must_resume:
                    self._resume()
                replies = self._wait_for_replies()
                for reply in replies:
                    self._delivered_sequence += 1
                    yield reply
        finally:
            if run_number == self._run_count:
                self._finish_run(replies)
        if run_number != self._run_count and (call := next(remaining_calls, None)) is not None:
            yield from self.run_calls(itertools.chain([call], remaining_calls))

    def _resume(self) -> None:
        """Makes the VM know this client again, since it runs no repeat of a forgotten client."""
        unsent_state = self._calls, self._data_bytes, self._oldest_call_start
        self._calls, self._data_bytes = collections.deque([create_call_without_effect()]), 0
        try:
            self._wait_for_replies()
        finally:
            self._calls, self._data_bytes, self._oldest_call_start = unsent_state
        self._delivered_sequence += 1
        self._must_resume = False

    def _finish_run(self, last_replies: Sequence[Any]) -> None:
        # Calls without a reply may or may not run, so no later call may follow them.
        if self._has_undelivered_replies():
            self.close()
        # An idle session leaves at most one reply in the VM, without ports.
        elif self._stream is not None and (
            len(last_replies) > 1 or any(reply.ports for reply in last_replies)
        ):
            self._write_batch(self._stream)

    def _count_transfer_bytes(self) -> int:
        return min(self._data_bytes + sum(int(call.length) for call in self._calls), MAX_DATA_BYTES)

    def _has_undelivered_replies(self) -> bool:
        return bool(self._calls) or self._delivered_sequence < self._confirmed_sequence

    def _end_session(self) -> None:
        call = guest_pb2.GuestCall(operation="END_SESSION")
        timeout_seconds = self._end_timeout_seconds
        self._locator.wait_for_owner(
            time.monotonic() + timeout_seconds - END_SESSION_TIMEOUT_SECONDS
        )
        self._locator.connection.call_host(
            self._locator.address,
            "Cutover/CallGuest",
            self._create_request(call, self._delivered_sequence + 1),
            guest_pb2.GuestReply,
            timeout_seconds,
        )

    def _add_calls(self, calls: Iterator[Any]) -> bool:
        """Fills the window, and returns False if it is empty."""
        was_empty = not self._calls
        if was_empty:
            self._oldest_call_start = time.monotonic()
        while len(self._calls) < MAX_CALL_COUNT and (
            self._data_bytes + MAX_CALL_DATA_BYTES <= MAX_DATA_BYTES
        ):
            call = next(calls, None)
            if call is None:
                break
            size_bytes = count_data_bytes(call)
            if size_bytes > MAX_CALL_DATA_BYTES:
                raise ValueError(f"a call has {size_bytes} bytes, and the limit is 1 MiB")
            if call.operation == guest_pb2.GuestCall.TAKE_PENDING:
                self._end_timeout_seconds = END_SESSION_WITH_PORTS_TIMEOUT_SECONDS
            self._data_bytes += size_bytes
            self._calls.append(call)
        if was_empty:
            self._first_call_time = time.time()
            idle_seconds = abs(self._first_call_time - self._last_contact_time)
            self._must_resume = idle_seconds >= MAX_IDLE_SECONDS
        return bool(self._calls)

    def _wait_for_replies(self) -> Sequence[Any]:
        delay_seconds = 0.0
        resend_seconds = MAX_RETRY_DELAY_SECONDS
        while True:
            try:
                replies = self._exchange_with_owner()
                break
            except CutoverError as error:
                self._close_stream()
                self._is_owner_known = False
                call_count = min(len(self._calls), self._max_sent_call_count)
                if error.code == "RESOURCE_EXHAUSTED" and call_count > 1:
                    self._max_sent_call_count = (call_count + 3) // 4
                else:
                    self._raise_unless_retryable(error)
                may_be_overload = error.code == "RESOURCE_EXHAUSTED" or not error.is_answer
                if may_be_overload and self._data_bytes >= MIN_BACKOFF_DATA_BYTES:
                    self._max_sent_call_count = min(
                        self._max_sent_call_count, (call_count + 1) // 2
                    )
                    time.sleep(random.uniform(0, resend_seconds))
                    resend_seconds = min(2 * resend_seconds, MAX_RESEND_DELAY_SECONDS)
            time.sleep(delay_seconds)
            delay_seconds = min(2 * delay_seconds + 0.0001, MAX_RETRY_DELAY_SECONDS)
        self._oldest_call_start = time.monotonic()
        self._connection_wait = ConnectionWait(self._count_transfer_bytes)
        self._max_sent_call_count = min(self._max_sent_call_count * 17 // 16 + 1, MAX_CALL_COUNT)
        self._last_contact_time = self._first_call_time
        self._confirmed_sequence += len(replies)
        for _ in replies:
            call = self._calls.popleft()
            if self._data_bytes > 0:
                self._data_bytes -= count_data_bytes(call)
        return replies

    def _raise_unless_retryable(self, error: CutoverError) -> None:
        may_have_run = self._sent_sequence > self._confirmed_sequence
        if error.is_retryable and self._confirmed_sequence == 0 and not self._locator.vm_id:
            raise error
        if error.is_retryable or error.code == "ABORTED":
            return
        if not may_have_run or error.code in ("NOT_FOUND", "DATA_LOSS"):
            raise error
        if error.code != "RESOURCE_EXHAUSTED":
            if self._must_resume:
                raise error
            raise CutoverError("UNKNOWN", f"calls may have run, and cannot be repeated: {error}")

    def _exchange_with_owner(self) -> Sequence[Any]:
        if not self._is_owner_known:
            timeout = math.inf if self._locator.vm_id else self._locator.connection.timeout_seconds
            self._locator.wait_for_owner(time.monotonic() + timeout)
            self._is_owner_known = True
        if self._stream is not None and not self._stream.has_current_channel():
            self._close_stream()
        initial_sent_sequence = self._sent_sequence
        try:
            return self._exchange_on_stream()
        except CutoverError as error:
            is_first_request = self._stream is None or self._stream.message_count == 1
            is_refusal = error.is_answer and not error.is_retryable and error.code != "ABORTED"
            if is_first_request and is_refusal:
                self._sent_sequence = initial_sent_sequence
            raise

    def _exchange_on_stream(self) -> Sequence[Any]:
        self._stream = self._stream or GuestStream(self._locator, self._confirmed_sequence)
        self._write_batch(self._stream)
        return self._stream.read_replies(DepartureCheck(self._locator, self._connection_wait))

    def _write_batch(self, stream: GuestStream) -> None:
        first_index = stream.written_sequence - self._confirmed_sequence
        batch = api_pb2.GuestCallBatch(
            confirmed_sequence=self._confirmed_sequence,
            calls=itertools.islice(self._calls, first_index, self._max_sent_call_count),
        )
        if not batch.calls and stream.written_confirmation == self._confirmed_sequence:
            return
        if stream.message_count == 0:
            batch.vm_id = self._locator.vm_id
            batch.client_id = self._client_id
            batch.first_new_sequence = self._sent_sequence + 1
            batch.supports_challenge = True
            batch.allow_reordering = self._allow_reordering
            self._shorten_timeout(batch.calls[0])
        stream.write_batch(batch)
        self._sent_sequence = max(self._sent_sequence, stream.written_sequence)

    def _create_request(self, call: Any, sequence: int) -> Any:
        request = api_pb2.CallGuestRequest(id=self._locator.vm_id, call=call)
        request.call.client_id = self._client_id
        request.call.sequence = sequence
        self._shorten_timeout(request.call)
        return request

    def _shorten_timeout(self, oldest_call: Any) -> None:
        elapsed_ms = int((time.monotonic() - self._oldest_call_start) * 1000)
        oldest_call.timeout_ms = max(oldest_call.timeout_ms - elapsed_ms, 0)

    def _close_stream(self) -> None:
        if self._stream is not None:
            self._stream.close()
            self._stream = None
