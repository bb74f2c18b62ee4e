"""The states of a VM that the directory does not record, and only its hosts can show."""

import time
from collections.abc import Iterable, Sequence
from typing import Any

from cutover.v1 import api_pb2

from cutover_client.connection import Connection, CutoverError
from cutover_client.locator import OWNER_PRESENCES

HOST_TIMEOUT_SECONDS = 2.0
# One failure proves nothing, since a timeout also runs while the client is paused or busy.
HOST_CALL_COUNT = 2
# A handoff that lasts longer than the bound on a peer's delay counts as interrupted.
SUSPENSION_DELAY_SECONDS = 0.2


def derive_states(connection: Connection, vms: Sequence[Any]) -> None:
    """Sets the states SUSPENDED, EXITED and CRASHED in `vms`, which are VmInfo messages."""
    migrating_vms = [vm for vm in vms if vm.state == api_pb2.VmInfo.MIGRATING]
    native_vms = [
        vm for vm in vms if vm.state == api_pb2.VmInfo.RUNNING and vm.spec.HasField("native")
    ]
    if not migrating_vms and not native_vms:
        return
    request = api_pb2.ListHostsRequest()
    try:
        hosts = connection.call_method("Cutover/ListHosts", request, api_pb2.ListHostsReply).hosts
    except CutoverError as error:
        # A guest certificate may read its VM's record, and nothing about hosts.
        if error.code == "PERMISSION_DENIED":
            return
        raise
    addresses = {host.info.name: host.info.api_address for host in hosts if not host.info.is_fenced}

    if stopped_vms := find_stopped_vms(connection, addresses, migrating_vms):
        time.sleep(SUSPENSION_DELAY_SECONDS)
        for vm in find_stopped_vms(connection, addresses, stopped_vms):
            vm.state = api_pb2.VmInfo.SUSPENDED

    statuses = query_hosts(connection, addresses, {vm.host for vm in native_vms})
    for vm in native_vms:
        if vm.host in statuses and vm.spec.id in statuses[vm.host].exits:
            vm.exit.CopyFrom(statuses[vm.host].exits[vm.spec.id])
            vm.state = api_pb2.VmInfo.CRASHED if vm.exit.crash_reason else api_pb2.VmInfo.EXITED


def query_hosts(
    connection: Connection, addresses: dict[str, str], names: Iterable[str]
) -> dict[str, Any]:
    """Returns the HostStatus of each host that answers, by name."""
    pending_addresses = {addresses[name] for name in names if name in addresses}
    statuses = {}
    for _ in range(HOST_CALL_COUNT):
        for address, result in connection.call_each_host(
            list(pending_addresses),
            "Cutover/GetHostStatus",
            api_pb2.GetHostStatusRequest(include_vms=True),
            api_pb2.HostStatus,
            HOST_TIMEOUT_SECONDS,
        ):
            if not isinstance(result, CutoverError):
                pending_addresses.remove(address)
                statuses[result.info.name] = result
    return statuses


def find_stopped_vms(
    connection: Connection, addresses: dict[str, str], vms: Sequence[Any]
) -> list[Any]:
    """Returns the migrating VMs that run on neither side."""
    names = {name for vm in vms for name in (vm.source, vm.destination)}
    statuses = query_hosts(connection, addresses, names)

    def get_presence(host: str, vm_id: int) -> int | None:
        status = statuses.get(host)
        return None if status is None else int(status.vms.get(vm_id, api_pb2.VM_PRESENCE_ABSENT))

    return [
        vm
        for vm in vms
        if get_presence(vm.destination, vm.spec.id) not in OWNER_PRESENCES
        and get_presence(vm.source, vm.spec.id) in (None, api_pb2.VM_PRESENCE_SEALED)
    ]
