"""Tells a drain from another that has got its id after a restore of the directory."""

from typing import Any

from cutover_client.connection import CutoverError


class DrainId(int):
    """An id that also holds what is known of its drain."""

    # 0 until the first status, unless start_drain has returned this id.
    start_unix_ms = 0
    racks: frozenset[int] = frozenset()

    def check_status(self, status: Any) -> None:
        """Raises NOT_FOUND if the DrainStatus message `status` is of another drain."""
        if self.start_unix_ms not in (0, status.start_unix_ms):
            message = f"the directory was restored, and id {self} now names another drain"
            raise CutoverError("NOT_FOUND", message)
        self.start_unix_ms = status.start_unix_ms
