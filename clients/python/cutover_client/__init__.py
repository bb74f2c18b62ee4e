"""A typed client of the Cutover gRPC API."""

from cutover.v1.guest_pb2 import GuestCall, GuestReply

from cutover_client.client import Client
from cutover_client.connection import CutoverError
from cutover_client.guest import Guest, GuestError
from cutover_client.models import (
    Attempt,
    Channel,
    ConsoleChunk,
    Drain,
    DrainPlan,
    DrainReport,
    DrainSettings,
    DrainState,
    GuestExit,
    Host,
    HostDrain,
    HostDrainState,
    HostStatus,
    LastHost,
    LostVm,
    PhaseTimes,
    PlannedMove,
    Port,
    TimeBreakdown,
    Transfer,
    Vm,
    WaitingVm,
)

__all__ = [
    "Attempt",
    "Channel",
    "Client",
    "ConsoleChunk",
    "CutoverError",
    "Drain",
    "DrainPlan",
    "DrainReport",
    "DrainSettings",
    "DrainState",
    "Guest",
    "GuestCall",
    "GuestError",
    "GuestExit",
    "GuestReply",
    "Host",
    "HostDrain",
    "HostDrainState",
    "HostStatus",
    "LastHost",
    "LostVm",
    "PhaseTimes",
    "PlannedMove",
    "Port",
    "TimeBreakdown",
    "Transfer",
    "Vm",
    "WaitingVm",
]
