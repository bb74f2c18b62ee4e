"""The operator's calls: hosts, VMs, cordons and drains."""

import secrets
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from cutover.v1 import api_pb2, drain_pb2

from cutover_client import conversions
from cutover_client.connection import RETRYABLE_CODES, Connection, CutoverError
from cutover_client.models import Drain, DrainPlan, DrainSettings, Host, Vm

POLL_INTERVAL_SECONDS = 0.1


class Client:
    """A connection to one cluster. Not thread-safe.

    `cluster_directory` is the value of the CLI's --cluster. Each call is retried across the hosts
    for `timeout_seconds`, and raises CutoverError if it fails.
    """

    def __init__(self, cluster_directory: str | Path, timeout_seconds: float = 30.0) -> None:
        self._connection = Connection(Path(cluster_directory), timeout_seconds)

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        self._connection.close()

    def list_hosts(self) -> list[Host]:
        request = api_pb2.ListHostsRequest()
        reply = self._connection.call_method("Cutover/ListHosts", request, api_pb2.ListHostsReply)
        return [conversions.decode_host(host) for host in reply.hosts]

    def list_vms(self) -> list[Vm]:
        request = api_pb2.ListVmsRequest()
        reply = self._connection.call_method("Cutover/ListVms", request, api_pb2.ListVmsReply)
        return [conversions.decode_vm(vm) for vm in reply.vms]

    def cordon_hosts(self, hosts: Sequence[str]) -> None:
        self._set_cordon(hosts, is_cordoned=True)

    def uncordon_hosts(self, hosts: Sequence[str]) -> None:
        """Also removes the hosts from their drains."""
        self._set_cordon(hosts, is_cordoned=False)

    def remove_hosts(self, hosts: Sequence[str]) -> None:
        """Takes fenced hosts out of the fleet, until they register again."""
        request = api_pb2.RemoveHostsRequest(hosts=hosts)
        self._send_command("Cutover/RemoveHosts", request, api_pb2.RemoveHostsReply)

    def plan_drain(
        self,
        hosts: Sequence[str] = (),
        racks: Sequence[int] = (),
        settings: DrainSettings = DrainSettings(),
        minimize_moves: bool = False,
    ) -> DrainPlan:
        """Says whether the drain fits and where the VMs would go. Changes nothing."""
        request = create_start_request(hosts, racks, settings, minimize_moves)
        plan = self._connection.call_method("DrainService/PlanDrain", request, drain_pb2.DrainPlan)
        return conversions.decode_plan(plan)

    def start_drain(
        self,
        hosts: Sequence[str] = (),
        racks: Sequence[int] = (),
        settings: DrainSettings = DrainSettings(),
        minimize_moves: bool = False,
    ) -> int:
        """Records a drain, or joins the drain of the same hosts, and returns its id.

        Each host is PENDING until it enforces its cordon.
        """
        request = create_start_request(hosts, racks, settings, minimize_moves)
        reply_type = drain_pb2.StartDrainResponse
        return int(self._send_command("DrainService/StartDrain", request, reply_type).id)

    def get_drain(self, drain_id: int, defer_loss_check: bool = False) -> Drain:
        request = drain_pb2.GetDrainsRequest(
            id=check_drain_id(drain_id), include_vms=True, defer_loss_check=defer_loss_check
        )
        reply = self._connection.call_method("DrainService/GetDrains", request, drain_pb2.DrainList)
        return conversions.decode_drain(reply.drains[0])

    def watch_drain(self, drain_id: int) -> Iterator[Drain]:
        """Yields each new status, through any outage. The last one has `has_ended`."""
        previous = None
        while True:
            try:
                drain = self.get_drain(drain_id, defer_loss_check=True)
            except CutoverError as error:
                if error.code in (code.name for code in RETRYABLE_CODES):
                    continue
                raise
            if drain != previous:
                yield drain
            if drain.has_ended:
                return
            previous = drain
            time.sleep(POLL_INTERVAL_SECONDS)

    def pause_drain(self, drain_id: int) -> None:
        self._update_drain(drain_id, "ACTION_PAUSE", DrainSettings())

    def resume_drain(self, drain_id: int) -> None:
        self._update_drain(drain_id, "ACTION_RESUME", DrainSettings())

    def cancel_drain(self, drain_id: int) -> None:
        """Aborts the migrations that have not sealed. The hosts stay cordoned."""
        self._update_drain(drain_id, "ACTION_CANCEL", DrainSettings())

    def update_drain(self, drain_id: int, settings: DrainSettings) -> None:
        self._update_drain(drain_id, "ACTION_UNSPECIFIED", settings)

    def _set_cordon(self, hosts: Sequence[str], is_cordoned: bool) -> None:
        request = api_pb2.SetCordonRequest(hosts=hosts, is_cordoned=is_cordoned)
        self._send_command("Cutover/SetCordon", request, api_pb2.SetCordonReply)

    def _update_drain(self, drain_id: int, action: str, settings: DrainSettings) -> None:
        request = drain_pb2.UpdateDrainsRequest(
            id=check_drain_id(drain_id),
            action=action,
            settings=conversions.encode_settings(settings),
        )
        reply_type = drain_pb2.UpdateDrainsResponse
        self._send_command("DrainService/UpdateDrains", request, reply_type)

    def _send_command(self, method: str, request: Any, reply_type: Any) -> Any:
        """Identifies `request`, so that it takes effect once however many hosts execute it."""
        request.request_id = secrets.randbits(64)
        request.log_segment = self._connection.call_method(
            "Cutover/GetLogSegment", api_pb2.GetLogSegmentRequest(), api_pb2.GetLogSegmentReply
        ).log_segment
        return self._connection.call_method(method, request, reply_type)


def check_drain_id(drain_id: int) -> int:
    """Returns `drain_id`. The API would take 0 to mean every drain."""
    if drain_id <= 0:
        raise ValueError(f"drain_id is {drain_id}; expected a positive integer")
    return drain_id


def create_start_request(
    hosts: Sequence[str], racks: Sequence[int], settings: DrainSettings, minimize_moves: bool
) -> Any:
    return drain_pb2.StartDrainRequest(
        hosts=hosts,
        racks=racks,
        settings=conversions.encode_settings(settings),
        minimize_moves=minimize_moves,
    )
