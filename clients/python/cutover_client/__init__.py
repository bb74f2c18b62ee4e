"""A typed client of the Cutover gRPC API."""

from cutover_client.client import Client
from cutover_client.connection import CutoverError
from cutover_client.models import (
    Drain,
    DrainPlan,
    DrainSettings,
    DrainState,
    Host,
    HostDrain,
    HostDrainState,
    LostVm,
    PlannedMove,
    Vm,
    WaitingVm,
)

__all__ = [
    "Client",
    "CutoverError",
    "Drain",
    "DrainPlan",
    "DrainSettings",
    "DrainState",
    "Host",
    "HostDrain",
    "HostDrainState",
    "LostVm",
    "PlannedMove",
    "Vm",
    "WaitingVm",
]
