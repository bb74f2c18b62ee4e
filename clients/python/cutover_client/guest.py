"""Acts as a VM's program. docs/reference.md describes each operation."""

import math
from collections.abc import Iterable, Iterator
from typing import Any

from cutover.v1 import guest_pb2

from cutover_client.guest_session import GuestSession
from cutover_client.models import Port


class GuestError(Exception):
    """A guest call failed. `code` is as in `cutover guest`, such as "port_not_bound"."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code


class Guest:
    """Each call takes effect once, and waits while the VM is paused or out of reach.

    A call that fails raises GuestError. CutoverError means that the VM is gone or that its host
    refuses the client, and closes the guest. Not thread-safe.
    """

    def __init__(self, session: GuestSession) -> None:
        self._session = session

    def __enter__(self) -> "Guest":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        self._session.close()

    def run_calls(self, calls: Iterable[Any]) -> Iterator[Any]:
        """Pipelines GuestCall messages, and yields a GuestReply for each. Check its `error`.

        It takes up to 4,096 calls ahead, which must not be changed until their replies. Stopping
        the iteration before the last of their replies closes the guest.
        """
        return self._session.run_calls(calls)

    def allocate_port(self, remote: str) -> int:
        return int(self._call("ALLOCATE_PORT", remote=remote).port)

    def bind_port(self, remote: str, remote_port: int) -> int:
        return int(self._call("BIND", remote=remote, remote_port=remote_port).port)

    def rebind_port(self, port: int, remote: str, remote_port: int) -> None:
        self._call("REBIND", port=port, remote=remote, remote_port=remote_port)

    def close_port(self, port: int) -> None:
        self._call("CLOSE", port=port)

    def notify_port(self, port: int) -> None:
        self._call("NOTIFY", port=port)

    def mask_port(self, port: int) -> None:
        self._call("MASK", port=port)

    def unmask_port(self, port: int) -> None:
        self._call("UNMASK", port=port)

    def get_port(self, port: int) -> Port:
        reply = self._call("GET_PORT", port=port)
        return Port(reply.state, reply.remote or None, reply.remote_port or None, reply.bind_count)

    def take_pending(self, timeout_seconds: float = 0) -> list[int]:
        return list(self._call("TAKE_PENDING", timeout_ms=math.ceil(timeout_seconds * 1000)).ports)

    def grant_page(self, remote: str, page: int, writable: bool) -> int:
        return int(self._call("GRANT", remote=remote, page=page, writable=writable).ref)

    def revoke_grant(self, ref: int) -> None:
        self._call("REVOKE", ref=ref)

    def map_grant(self, remote: str, ref: int) -> int:
        return int(self._call("MAP", remote=remote, ref=ref).handle)

    def unmap_grant(self, handle: int) -> None:
        self._call("UNMAP", handle=handle)

    def write_grant(self, handle: int, offset: int, data: bytes) -> None:
        self._call("WRITE_GRANT", handle=handle, offset=offset, data=data)

    def read_grant(self, handle: int, offset: int, length: int) -> bytes:
        return bytes(self._call("READ_GRANT", handle=handle, offset=offset, length=length).data)

    def write_memory(self, address: int, data: bytes) -> None:
        self._call("WRITE_MEMORY", address=address, data=data)

    def read_memory(self, address: int, length: int) -> bytes:
        return bytes(self._call("READ_MEMORY", address=address, length=length).data)

    def _call(self, operation: str, **fields: Any) -> Any:
        (reply,) = self.run_calls([guest_pb2.GuestCall(operation=operation, **fields)])
        if reply.error:
            raise GuestError(reply.error, reply.message)
        return reply
