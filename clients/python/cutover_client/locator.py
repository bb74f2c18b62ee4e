"""Follows one VM from host to host."""

import time
from collections.abc import Callable, Sequence
from typing import Any

from cutover.v1 import api_pb2

from cutover_client.connection import Connection, CutoverError

OWNER_PRESENCES = (api_pb2.VM_PRESENCE_OWNED, api_pb2.VM_PRESENCE_OUTGOING)
RECOVERY_ERROR_PREFIX = "the directory (etcd) is recovering, so "
MAX_HINT_COUNT = 8
FIRST_SEARCH_TIMEOUT_SECONDS = 0.1
MAX_SEARCH_TIMEOUT_SECONDS = 4.0
MAX_RETRY_DELAY_SECONDS = 0.2
MAX_CHECK_INTERVAL_SECONDS = 1.0
# Probes queue behind a call's data, so their silence does not prove that its connection has died.
# A call gets time to transfer its data at 16 KB/s, and more after each attempt without a reply.
MIN_CONNECTION_WAIT_SECONDS = 5.0
CONNECTION_WAIT_SECONDS_PER_BYTE = 64e-6
MAX_CONNECTION_WAIT_FACTOR = 16


class VmLocator:
    """Asks the last owner, then the directory, and if that does not answer, every endpoint.

    It keeps to the VM's id once it has found it. The code NOT_FOUND means that the VM does not
    exist or was destroyed, and DATA_LOSS that it is lost.
    """

    def __init__(self, connection: Connection, name: str, vm_id: int = 0) -> None:
        self.connection = connection
        self.name = name
        self.vm_id = vm_id
        # Of the last owner that was found.
        self.address = ""
        self.epoch = 0
        # The hosts of the last record whose state was UNKNOWN.
        self._unconfirmed_addresses: Sequence[str] = ()
        # Why the last search could not read the VM's record, or "".
        self._record_error = ""

    def fetch_record(self, timeout_seconds: float | None = None, is_unique: bool = False) -> Any:
        request = api_pb2.GetVmRequest(
            name=self.name, id=self.vm_id, require_unique_name=is_unique, accepts_unknown_state=True
        )
        return self.connection.call_method(
            "Cutover/GetVm", request, api_pb2.GetVmReply, timeout_seconds
        )

    def read_record(self, timeout_seconds: float | None = None, is_unique: bool = False) -> Any:
        """Like fetch_record, and keeps to that VM from now on."""
        record = self.fetch_record(timeout_seconds, is_unique)
        # Such a record may be a backup's, of another VM that had the name.
        if record.vm.state == api_pb2.VmInfo.UNKNOWN:
            self._unconfirmed_addresses = record.api_addresses
            message = f"{RECOVERY_ERROR_PREFIX}the state of VM {self.name} is unknown"
            raise CutoverError("UNAVAILABLE", message)
        self.vm_id = record.vm.spec.id
        return record

    def ask_host(self, address: str, timeout_seconds: float) -> Any | None:
        """Returns what the host holds of the VM, or None if it does not answer."""
        request = api_pb2.FindLocalVmRequest(name=self.name, id=self.vm_id)
        try:
            return self.connection.call_host(
                address, "Cutover/FindLocalVm", request, api_pb2.FindLocalVmReply, timeout_seconds
            )
        except CutoverError as error:
            self._raise_unless_transient(error)
        return None

    def wait_for_owner(self, deadline: float) -> None:
        """Sets `address`, or raises UNAVAILABLE once time.monotonic() has passed `deadline`."""
        timeout_seconds = FIRST_SEARCH_TIMEOUT_SECONDS
        delay_seconds = 0.001
        while not (self._follow_hints(timeout_seconds) or self._search_fleet(timeout_seconds)):
            if time.monotonic() >= deadline:
                message = f"no host answers as the owner of VM {self.name}"
                cause = f": {self._record_error}" if self._record_error else ""
                raise CutoverError("UNAVAILABLE", message + cause)
            time.sleep(delay_seconds)
            timeout_seconds = min(1.5 * timeout_seconds, MAX_SEARCH_TIMEOUT_SECONDS)
            delay_seconds = min(1.5 * delay_seconds, MAX_RETRY_DELAY_SECONDS)

    def call_owner(self, method: str, request: Any, reply_type: Any) -> Any:
        """Sets `request.id`, and repeats the call, which must change nothing, on each owner."""
        timeout_seconds = self.connection.timeout_seconds
        deadline = time.monotonic() + timeout_seconds
        if not self.address:
            self.wait_for_owner(deadline)
        request.id = self.vm_id
        while True:
            try:
                return self.connection.call_host(
                    self.address, method, request, reply_type, timeout_seconds / 4
                )
            except CutoverError as error:
                self._raise_unless_transient(error)
                if time.monotonic() >= deadline:
                    raise CutoverError("UNAVAILABLE", str(error), error.is_answer) from None
            self.wait_for_owner(deadline)

    def has_left(self, timeout_seconds: float) -> bool:
        """True if another host than the last one owns the VM."""
        address = self.address
        if self._ask_hosts([address], timeout_seconds):
            return False
        return self._search_fleet(timeout_seconds) and self.address != address

    def _raise_unless_transient(self, error: CutoverError) -> None:
        """A limit refuses new work, and a client that has found its VM waits."""
        if not error.is_retryable and not (error.is_overload and self.vm_id):
            raise error

    def _accept_owner(self, address: str, reply: Any | None) -> bool:
        if reply is None or reply.presence not in OWNER_PRESENCES:
            return False
        self.vm_id, self.address, self.epoch = reply.id, address, reply.epoch
        return True

    def _ask_hosts(self, addresses: Sequence[str], timeout_seconds: float) -> bool:
        request = api_pb2.FindLocalVmRequest(name=self.name, id=self.vm_id)
        for address, result in self.connection.call_each_host(
            addresses, "Cutover/FindLocalVm", request, api_pb2.FindLocalVmReply, timeout_seconds
        ):
            if not isinstance(result, CutoverError):
                if self._accept_owner(address, result):
                    return True
            elif not result.is_overload:
                self._raise_unless_transient(result)
        return False

    def _follow_hints(self, timeout_seconds: float) -> bool:
        address = self.address
        for _ in range(MAX_HINT_COUNT):
            reply = self.ask_host(address, timeout_seconds) if address else None
            if reply is None or self._accept_owner(address, reply):
                return reply is not None
            if reply.presence != api_pb2.VM_PRESENCE_INCOMING:
                address = reply.next_api_address
        return False

    def _search_fleet(self, timeout_seconds: float) -> bool:
        self._record_error = ""
        try:
            record = self.read_record(timeout_seconds)
        except CutoverError as error:
            self._raise_unless_transient(error)
            self._record_error = str(error)
            addresses = dict.fromkeys([*self._unconfirmed_addresses, *self.connection.endpoints])
            return self._ask_hosts(list(addresses), timeout_seconds)
        if record.vm.state == api_pb2.VmInfo.LOST:
            message = f"VM {self.name} is lost: its only copy was on host {record.vm.host}"
            raise CutoverError("DATA_LOSS", message)
        return self._ask_hosts(record.api_addresses, timeout_seconds)


class ConnectionWait:
    """How long calls wait on a connection that may have died, until they get a reply."""

    def __init__(self, count_bytes: Callable[[], int]) -> None:
        self._count_bytes = count_bytes
        self._factor = 1

    def has_ended(self, age_seconds: float) -> bool:
        """After True, the next wait is longer."""
        transfer_seconds = self._count_bytes() * CONNECTION_WAIT_SECONDS_PER_BYTE
        if age_seconds < self._factor * (MIN_CONNECTION_WAIT_SECONDS + transfer_seconds):
            return False
        self._factor = min(2 * self._factor, MAX_CONNECTION_WAIT_FACTOR)
        return True


class DepartureCheck:
    """Polled while a call is unanswered. It asks where the VM is less and less often.

    True means that the call should be repeated after a new search. It never raises, since the
    error of a probe says nothing about the call.
    """

    def __init__(self, locator: VmLocator, connection_wait: ConnectionWait) -> None:
        self._locator = locator
        self._connection_wait = connection_wait
        self._address = locator.address
        self._channel = locator.connection.get_channel(self._address)
        self._start_time = self._next_check_time = time.monotonic()

    def __call__(self) -> bool:
        if time.monotonic() < self._next_check_time:
            return False
        try:
            return self._probe_owner()
        except CutoverError:
            return True

    def _probe_owner(self) -> bool:
        age_seconds = time.monotonic() - self._start_time
        # Probes on another connection would not show that the call's has died.
        channel = self._locator.connection.get_channel(self._address)
        if channel is not self._channel and self._connection_wait.has_ended(age_seconds):
            return True
        interval_seconds = min(age_seconds / 4, MAX_CHECK_INTERVAL_SECONDS)
        has_left = self._locator.has_left(max(interval_seconds, FIRST_SEARCH_TIMEOUT_SECONDS))
        self._next_check_time = time.monotonic() + interval_seconds
        return has_left
