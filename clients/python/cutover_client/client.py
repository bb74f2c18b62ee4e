"""Every call of the API: hosts, VMs, guests and drains, and by inheritance rollouts."""

import contextlib
import os
import secrets
import time
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

from cutover.v1 import api_pb2, drain_pb2, types_pb2

from cutover_client import conversions, images, placement, vm_changes, vm_operations, vm_states
from cutover_client.connection import Connection, CutoverError
from cutover_client.conversions import check_sequence
from cutover_client.drain_id import DrainId
from cutover_client.guest import Guest
from cutover_client.guest_session import GuestSession
from cutover_client.locator import VmLocator
from cutover_client.models import (
    Attempt,
    Channel,
    ConsoleChunk,
    Drain,
    DrainPlan,
    DrainReport,
    DrainSettings,
    DrainState,
    Host,
    HostStatus,
    Vm,
)
from cutover_client.rollouts import RolloutCalls

POLL_INTERVAL_SECONDS = 0.1
CONSOLE_POLL_INTERVAL_SECONDS = 0.02
PROBE_TIMEOUT_SECONDS = 1.0
PARTIAL_ERROR_PREFIX = "the command has changed only some of its hosts: "
VM_STATES = ("running", "migrating", "suspended", "lost", "unknown", "exited", "crashed")


class Client(RolloutCalls):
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

    def list_hosts(
        self, hosts: Sequence[str] = (), racks: Sequence[int] = (), requires_all_hosts: bool = False
    ) -> list[Host]:
        """Returns the directory's view of `hosts` and the hosts of `racks`, or else of all.

        A recovering directory may lack hosts. It then raises UNAVAILABLE if it lacks one of
        `hosts`, or with `racks` or `requires_all_hosts`.
        """
        statuses = self._list_host_records(
            check_sequence("hosts", hosts), requires_all_hosts or bool(racks)
        )
        known_hosts = [conversions.decode_host(status) for status in statuses]
        if unknown_names := set(hosts) - {host.name for host in known_hosts}:
            raise CutoverError("NOT_FOUND", f"no host is named {min(unknown_names)}")
        if empty_racks := set(racks).difference(host.rack for host in known_hosts):
            raise CutoverError("NOT_FOUND", f"rack {min(empty_racks)} has no hosts")
        if not hosts and not racks:
            return known_hosts
        return [host for host in known_hosts if host.name in hosts or host.rack in racks]

    def get_host_status(self, name: str) -> HostStatus:
        """Asks the host itself, so it fails if that does not answer."""
        status = self._ask_host(self._get_host_info(name), self._connection.timeout_seconds)
        return conversions.decode_host_status(status)

    def cordon_hosts(self, hosts: Sequence[str] = (), racks: Sequence[int] = ()) -> None:
        self._set_cordon(hosts, racks, is_cordoned=True)

    def uncordon_hosts(self, hosts: Sequence[str] = (), racks: Sequence[int] = ()) -> None:
        """Also removes the hosts from their drains."""
        self._set_cordon(hosts, racks, is_cordoned=False)

    def fence_host(self, name: str) -> None:
        """Declares the host dead, for good. Refused while it answers."""
        info = self._get_host_info(name)
        # The host that serves the call checks this too, but it may be cut off from one that runs.
        if not info.is_fenced and self._probe_host(info) is not None:
            message = f"host {name} still answers: drain it or power it off before fencing it"
            raise CutoverError("FAILED_PRECONDITION", message)
        request = api_pb2.FenceHostRequest(host=name, incarnation=info.incarnation)
        self._send_command("Cutover/FenceHost", request, api_pb2.FenceHostReply)

    def remove_hosts(self, hosts: Sequence[str]) -> None:
        """Takes fenced hosts out of the fleet, until they register again."""
        request = api_pb2.RemoveHostsRequest(hosts=check_sequence("hosts", hosts))
        self._send_command("Cutover/RemoveHosts", request, api_pb2.RemoveHostsReply)

    def list_vms(
        self, hosts: Sequence[str] = (), racks: Sequence[int] = (), states: Sequence[str] = ()
    ) -> list[Vm]:
        """Returns the VMs of `hosts` and `racks` that are in `states`. Empty means any.

        While the directory recovers, a list that may lack VMs or has some in the state "unknown"
        raises UNAVAILABLE, unless `states` names that state.
        """
        if unknown_states := set(states).difference(VM_STATES):
            raise ValueError(f"states has {min(unknown_states)!r}; expected some of {VM_STATES}")
        names = {host.name for host in self.list_hosts(hosts, racks)} if hosts or racks else set()
        request = api_pb2.ListVmsRequest(hosts=names, accepts_unknown_state="unknown" in states)
        reply = self._connection.call_method("Cutover/ListVms", request, api_pb2.ListVmsReply)
        vms = self._decode_vms(list(reply.vms))
        return [vm for vm in vms if not states or vm.state in states]

    def get_vm(self, name: str) -> Vm:
        return self._decode_vms([VmLocator(self._connection, name).fetch_record().vm])[0]

    def create_vm(
        self,
        name: str,
        host: str | None = None,
        memory_bytes: int = 0,
        *,
        image: str | Path | None = None,
        arguments: Sequence[str | bytes] = (),
        anti_affinity_group: str = "",
        pool: str = "",
        priority: int = 0,
        affinity_group: str = "",
        anti_affinity_scope: str = "host",
        labels: Mapping[str, str] | None = None,
    ) -> Vm:
        """Creates a VM that runs the file `image`, or else one that open_guest drives.

        Without a `host`, placement chooses. `memory_bytes` must be a multiple of 4,096, above 0.
        The default of `pool` is that of `host`. See update_vm for the other attributes.
        """
        image_bytes = b"" if image is None else images.read_image(Path(image))
        if not image_bytes and (image is not None or arguments):
            raise ValueError(f"image is {image}; expected a file that is not empty")
        spec = types_pb2.VmSpec(
            name=name, memory_bytes=memory_bytes, anti_affinity_group=anti_affinity_group,
            pool=pool, priority=priority, affinity_group=affinity_group,
            anti_affinity_scope=vm_changes.encode_scope(anti_affinity_scope),
            labels=vm_changes.encode_labels(labels),
        )
        encoded = [os.fsencode(argument) for argument in check_sequence("arguments", arguments)]
        if host:
            host_info = self._get_host_info(host)
            info = vm_operations.create_vm(self._connection, spec, host_info, image_bytes, encoded)
        else:
            info = placement.place_and_create_vm(self._connection, spec, image_bytes, encoded)
        return conversions.decode_vm(info)

    def update_vm(
        self,
        name: str,
        *,
        priority: int | None = None,
        affinity_group: str | None = None,
        anti_affinity_group: str | None = None,
        anti_affinity_scope: str | None = None,
        labels: Mapping[str, str] | None = None,
        remove_labels: Sequence[str] = (),
    ) -> Vm:
        """Changes the attributes that are not None. The group "" removes the VM from its group.

        A drain moves VMs of a higher `priority` first, and puts an `affinity_group` on one host.
        `anti_affinity_scope` is "host" or "rack". `labels` are added to those that the VM has.
        """
        request = api_pb2.UpdateVmRequest(
            priority=priority,
            affinity_group=affinity_group,
            anti_affinity_group=anti_affinity_group,
            labels=vm_changes.encode_labels(labels),
            removed_label_keys=check_sequence("remove_labels", remove_labels),
        )
        if anti_affinity_scope is not None:
            request.anti_affinity_scope = vm_changes.encode_scope(anti_affinity_scope)
        locator = VmLocator(self._connection, name)
        return conversions.decode_vm(vm_changes.update_vm(locator, request))

    def destroy_vm(self, name: str, vm_id: int = 0) -> None:
        """`vm_id` selects one of several VMs that a restore of the directory has left."""
        vm_operations.destroy_vm(VmLocator(self._connection, name, vm_id))

    def migrate_vm(self, name: str, destination: str = "", require_peers: bool = False) -> Attempt:
        """Waits for the attempt to end. Check its `has_moved`."""
        locator = VmLocator(self._connection, name)
        attempt = vm_operations.migrate_vm(locator, destination, require_peers)
        return conversions.decode_attempt(attempt)

    def cancel_migration(self, name: str) -> bool:
        """Aborts the VM's attempt. Returns False if it has none.

        Raises FAILED_PRECONDITION if the attempt has sealed.
        """
        return vm_changes.cancel_migration(VmLocator(self._connection, name))

    def get_vm_history(self, name: str) -> list[Attempt]:
        request = api_pb2.GetVmHistoryRequest(name=name)
        reply_type = api_pb2.GetVmHistoryReply
        reply = self._connection.call_method("Cutover/GetVmHistory", request, reply_type)
        return [conversions.decode_attempt(attempt) for attempt in reply.attempts]

    def list_channels(self, name: str) -> list[Channel]:
        channels = (
            VmLocator(self._connection, name)
            .call_owner(
                "Cutover/ListChannels", api_pb2.ListChannelsRequest(), api_pb2.ListChannelsReply
            )
            .channels
        )
        names = {vm_id: self._find_vm_name(vm_id) for vm_id in {c.remote_id for c in channels}}
        return [conversions.decode_channel(entry, names[entry.remote_id]) for entry in channels]

    def read_console(
        self, name: str, follow: bool = True, offset: int = 0
    ) -> Iterator[ConsoleChunk]:
        """Yields the output of the VM's program across moves, and with `follow` until it ends.

        With `follow`, it waits without limit while the VM is out of reach.
        """
        locator = VmLocator(self._connection, name)
        while True:
            request = api_pb2.ReadConsoleRequest(offset=offset)
            try:
                reply = locator.call_owner("Cutover/ReadConsole", request, api_pb2.ReadConsoleReply)
            except CutoverError as error:
                if follow and error.is_retryable and locator.vm_id:
                    continue
                raise
            chunk = ConsoleChunk(reply.offset, reply.data, conversions.decode_exit(reply))
            if chunk.data or chunk.exit:
                yield chunk
            if chunk.exit or not follow:
                return
            offset = chunk.offset + len(chunk.data)
            if not chunk.data:
                time.sleep(CONSOLE_POLL_INTERVAL_SECONDS)

    def open_guest(self, name: str, allow_reordering: bool = False) -> Guest:
        """Acts as the VM's program. Close the result before the client.

        `allow_reordering` lets pipelined calls to different VMs overtake each other.
        """
        return Guest(GuestSession(VmLocator(self._connection, name), allow_reordering))

    def rebalance(self, dry_run: bool = False) -> placement.Rebalance:
        """Evens out the hosts' memory with few moves, and waits. Check each move's `state`."""
        run = placement.plan_rebalance if dry_run else placement.run_rebalance
        return placement.decode_rebalance(run(self._connection))

    def plan_drain(
        self,
        hosts: Sequence[str] = (),
        racks: Sequence[int] = (),
        settings: DrainSettings = DrainSettings(),
        minimize_moves: bool = False,
        host_bytes_per_second: int = 0,
        uplink_bytes_per_second: int = 0,
    ) -> DrainPlan:
        """Says whether the drain fits and where the VMs would go. Changes nothing.

        The raw rates of the hosts' links and the racks' uplinks refine its time; 0 is unknown.
        """
        request = create_start_request(hosts, racks, settings, minimize_moves)
        request.host_bytes_per_second = host_bytes_per_second
        request.uplink_bytes_per_second = uplink_bytes_per_second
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

        Each host is PENDING until it enforces its cordon. Given the returned object, the methods
        that read a drain raise NOT_FOUND if a restore of etcd has given its id to another.
        """
        request = create_start_request(hosts, racks, settings, minimize_moves)
        reply_type = drain_pb2.StartDrainResponse
        reply = self._send_command("DrainService/StartDrain", request, reply_type)
        drain_id = DrainId(reply.id)
        drain_id.start_unix_ms = reply.start_unix_ms
        drain_id.racks = frozenset(request.racks)
        return drain_id

    def get_drain(self, drain_id: int, defer_loss_check: bool = False) -> Drain:
        status = self._read_status(drain_id, defer_loss_check, keep_losses_unread=True)
        return conversions.decode_drain(status)

    def list_drains(self) -> list[Drain]:
        """Returns the active and the recent drains, without their VMs."""
        request = drain_pb2.ListDrainsRequest()
        reply_type = drain_pb2.DrainList
        reply = self._connection.call_method("DrainService/ListDrains", request, reply_type)
        return [conversions.decode_drain(drain) for drain in reply.drains]

    def get_drain_report(
        self, drain_id: int, *, host_bytes_per_second: int = 0, uplink_bytes_per_second: int = 0
    ) -> DrainReport:
        """The rates are those of each host's link and each rack's uplink, and set the limit."""
        request = drain_pb2.GetDrainReportRequest(
            id=check_drain_id(drain_id),
            host_bytes_per_second=host_bytes_per_second,
            uplink_bytes_per_second=uplink_bytes_per_second,
        )
        reply_type = drain_pb2.DrainReport
        report = self._connection.call_method("DrainService/GetDrainReport", request, reply_type)
        if isinstance(drain_id, DrainId):
            drain_id.check_status(report.status)
        attempts = tuple(map(conversions.decode_attempt, report.attempts))
        breakdown = None
        if report.HasField("time_breakdown"):
            breakdown = conversions.decode_time_breakdown(report.time_breakdown)
        return DrainReport(conversions.decode_drain(report.status), attempts, breakdown)

    def watch_drain(self, drain_id: int) -> Iterator[Drain]:
        """Yields each new status, through any outage. The last one has `has_ended`.

        Its losses count as reported once the loop has run to its end. After a `break`, as after an
        exception, start_drain joins the drain again. Given start_drain's result, it raises ABORTED
        instead of completing if a host has joined one of the drain's racks, or is uncordoned.
        """
        drain_id = drain_id if isinstance(drain_id, DrainId) else DrainId(check_drain_id(drain_id))
        previous: Drain | None = None
        while True:
            try:
                drain = self.get_drain(drain_id, defer_loss_check=True)
                if drain_id.racks and drain.state == DrainState.COMPLETED and not drain.lost_vms:
                    self._check_racks_have_no_new_host(drain_id.racks, drain)
            except CutoverError as error:
                if error.is_retryable or error.is_overload:
                    time.sleep(POLL_INTERVAL_SECONDS)
                    continue
                raise
            if drain != previous:
                yield drain
            if drain.has_ended:
                if drain.lost_vms:
                    # If this fails, the next start_drain joins the drain and reports them again.
                    with contextlib.suppress(CutoverError):
                        self._read_status(drain_id, defer_loss_check=True, keep_losses_unread=False)
                return
            previous = drain
            time.sleep(POLL_INTERVAL_SECONDS)

    def pause_drain(self, drain_id: int) -> None:
        self._update_drain(drain_id, "ACTION_PAUSE", DrainSettings())

    def resume_drain(self, drain_id: int) -> None:
        """Also renews a deadline that has passed."""
        self._update_drain(drain_id, "ACTION_RESUME", DrainSettings())

    def cancel_drain(self, drain_id: int) -> None:
        """Aborts the migrations that have not sealed. The hosts stay cordoned."""
        self._update_drain(drain_id, "ACTION_CANCEL", DrainSettings())

    def update_drain(self, drain_id: int, settings: DrainSettings) -> None:
        self._update_drain(drain_id, "ACTION_UNSPECIFIED", settings)

    def _check_racks_have_no_new_host(self, racks: frozenset[int], drain: Drain) -> None:
        """A drain has the hosts that its racks had at its start. A later one may have their VMs."""
        member_names = {host.name for host in drain.hosts}
        for host in self.list_hosts():
            if host.rack not in racks or host.is_fenced:
                continue
            if host.name not in member_names:
                cause = f"joined rack {host.rack} during drain {drain.id}"
            elif not host.is_cordoned:
                cause = f"of rack {host.rack} is not cordoned after drain {drain.id}"
            else:
                continue
            raise CutoverError(
                "ABORTED", f"host {host.name} {cause}, and may hold VMs; drain the rack again"
            )

    def _read_status(self, drain_id: int, defer_loss_check: bool, keep_losses_unread: bool) -> Any:
        request = drain_pb2.GetDrainsRequest(
            id=check_drain_id(drain_id),
            include_vms=True,
            defer_loss_check=defer_loss_check,
            keep_losses_unread=keep_losses_unread,
        )
        reply = self._connection.call_method("DrainService/GetDrains", request, drain_pb2.DrainList)
        if isinstance(drain_id, DrainId):
            drain_id.check_status(reply.drains[0])
        return reply.drains[0]

    def _list_host_records(self, names: Sequence[str] = (), requires_all: bool = False) -> Any:
        request = api_pb2.ListHostsRequest(required_hosts=names, requires_all_hosts=requires_all)
        reply = self._connection.call_method("Cutover/ListHosts", request, api_pb2.ListHostsReply)
        return reply.hosts

    def _get_host_info(self, name: str) -> Any:
        request = api_pb2.GetHostRequest(name=name)
        return self._connection.call_method("Cutover/GetHost", request, api_pb2.HostInfo)

    def _ask_host(self, info: Any, timeout_seconds: float) -> Any:
        request = api_pb2.GetHostStatusRequest(include_vms=True)
        status = self._connection.call_host(
            info.api_address, "Cutover/GetHostStatus", request, api_pb2.HostStatus, timeout_seconds
        )
        if status.info.name != info.name:
            message = f"{info.api_address} now belongs to host {status.info.name}, not {info.name}"
            raise CutoverError("UNAVAILABLE", message)
        return status

    def _probe_host(self, info: Any) -> Any | None:
        with contextlib.suppress(CutoverError):
            return self._ask_host(info, PROBE_TIMEOUT_SECONDS)
        return None

    def _decode_vms(self, vms: list[Any]) -> list[Vm]:
        vm_states.derive_states(self._connection, vms)
        return sorted(map(conversions.decode_vm, vms), key=lambda vm: vm.name)

    def _find_vm_name(self, vm_id: int) -> str | None:
        try:
            return str(VmLocator(self._connection, "", vm_id).read_record().vm.spec.name)
        except CutoverError as error:
            if error.code != "NOT_FOUND":
                raise
        return None

    def _set_cordon(self, hosts: Sequence[str], racks: Sequence[int], is_cordoned: bool) -> None:
        if not check_sequence("hosts", hosts) and not racks:
            raise ValueError("hosts and racks are empty; expected at least one host or rack")
        if racks:
            hosts = [host.name for host in self.list_hosts(hosts, racks)]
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
        deadline = time.monotonic() + self._connection.timeout_seconds
        is_partly_applied = False
        while True:
            try:
                return self._issue_command(method, request, reply_type)
            except CutoverError as error:
                is_partly_applied |= str(error).startswith(PARTIAL_ERROR_PREFIX)
                # Another command has changed its hosts meanwhile, or the generation has changed.
                if error.code == "OUT_OF_RANGE" and time.monotonic() < deadline:
                    continue
                if is_partly_applied and not error.is_retryable:
                    cause = str(error).removeprefix(PARTIAL_ERROR_PREFIX)
                    raise CutoverError("ABORTED", PARTIAL_ERROR_PREFIX + cause) from None
                raise

    def _issue_command(self, method: str, request: Any, reply_type: Any) -> Any:
        position = self._connection.call_method(
            "Cutover/GetLogSegment", api_pb2.GetLogSegmentRequest(), api_pb2.GetLogSegmentReply
        )
        request.request_id = secrets.randbits(64)
        request.log_segment = position.log_segment
        request.issue_generation = position.generation
        if hasattr(request, "issue_revision"):
            request.issue_revision = position.revision
        return self._connection.call_command(method, request, reply_type)


def check_drain_id(drain_id: int) -> int:
    """Returns `drain_id`. The API would take 0 to mean every drain."""
    if drain_id <= 0:
        raise ValueError(f"drain_id is {drain_id}; expected a positive integer")
    return drain_id


def create_start_request(
    hosts: Sequence[str], racks: Sequence[int], settings: DrainSettings, minimize_moves: bool
) -> Any:
    return drain_pb2.StartDrainRequest(
        hosts=check_sequence("hosts", hosts),
        racks=racks,
        settings=conversions.encode_settings(settings),
        minimize_moves=minimize_moves,
    )
