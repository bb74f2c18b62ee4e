"""The rows of docs/performance.md that run on kernel queues, through tools/fabric.py."""

import os
import sys
from collections.abc import Sequence
from functools import partial

from performance_rows import Metric, Row
from scenario_runs import CUTOVER, REPOSITORY_ROOT, Figures, Overrides, RunRefused, run_scenario

MIN_CORE_COUNT = 32
UPLINK = ("--uplink-rate", "10gbit")
BYTES_PER_GIGABIT = 125e6
DRAIN_RACK = {"action": "drain", "racks": [0]}
INVISIBILITY_METRICS = (
    Metric("switchover_stall_ms.p50"), Metric("switchover_stall_ms.p99"),
    Metric("baseline_stall_ms.p50"), Metric("baseline_stall_ms.p99"),
    Metric("stall_p50_ratio", 3), Metric("stall_p99_over_limit", 1), Metric("blackout_ms.p99", 2),
    Metric("peer_p50_ratio", 1.5), Metric("peer_p99_ratio", 3), Metric("migrations.aborted", 0),
)


def measure_fabric(scenario_name: str, flags: Sequence[str], overrides: Overrides,
                   gigabits_per_second: float) -> Figures:
    if os.geteuid() != 0:
        raise RunRefused("tools/fabric.py needs root")
    figures = run_scenario(scenario_name, overrides, command=[
        sys.executable, REPOSITORY_ROOT / "tools/fabric.py", "--cutover", CUTOVER, *flags])

    def get_ratio(key: str, baseline_key: str, percentile: str) -> float:
        return figures[f"{key}.{percentile}"] / figures[f"{baseline_key}.{percentile}"]

    stall_limit_ms = max(5, 2 * figures["baseline_stall_ms.p99"])
    return figures | {
        "stall_p50_ratio": get_ratio("switchover_stall_ms", "baseline_stall_ms", "p50"),
        "stall_p99_ratio": get_ratio("switchover_stall_ms", "baseline_stall_ms", "p99"),
        "stall_p99_over_limit": figures["switchover_stall_ms.p99"] / stall_limit_ms,
        "peer_p50_ratio": get_ratio("peer_latency_ms", "baseline_latency_ms", "p50"),
        "peer_p99_ratio": get_ratio("peer_latency_ms", "baseline_latency_ms", "p99"),
        "utilization": figures["transfer.wire_bytes"] / figures["drain_seconds"]
        / (gigabits_per_second * BYTES_PER_GIGABIT),
    }


def create_row(flags: Sequence[str], *metrics: Metric, scenario_name: str = "fabric-rack",
               overrides: Overrides | None = None, gigabits_per_second: float = 10) -> Row:
    """`gigabits_per_second` is that of the bottleneck, for all sources together."""
    return Row(partial(measure_fabric, scenario_name, flags, overrides or {}, gigabits_per_second),
               list(metrics), MIN_CORE_COUNT)


UPLINK_METRICS = (*INVISIBILITY_METRICS, Metric("drain_seconds", 24))
UTILIZATION_METRICS = (*INVISIBILITY_METRICS, Metric("drain_seconds"),
                       Metric("utilization", 0.8, is_higher_better=True))
CONTEXT_METRICS = (*(Metric(metric.key) for metric in INVISIBILITY_METRICS),
                   Metric("drain_seconds"))

FABRIC_ROWS = {
    "fabric": create_row(
        (), *INVISIBILITY_METRICS, Metric("drain_seconds", 6.5),
        Metric("hosts.cpu_us_per_operation", 10), Metric("baseline_latency_ms.p99", 1)),
    "fabric-uplink": create_row(UPLINK, *UPLINK_METRICS),
    "fabric-native": create_row(
        UPLINK, Metric("stall_p50_ratio", 3), Metric("stall_p99_ratio", 2),
        Metric("blackout_ms.p99", 5), Metric("drain_seconds"), scenario_name="fabric-native"),
    "fabric-shallow": create_row((*UPLINK, "--buffer", "512kb"), *UPLINK_METRICS),
    "fabric-deep-bbr": create_row(
        (*UPLINK, "--buffer", "32mb", "--congestion-control", "bbr"), *UPLINK_METRICS),
    "fabric-40-in-flight": create_row(
        UPLINK, *UPLINK_METRICS, overrides={"steps.0.max_in_flight_per_host": 40}),
    # A drain of empty hosts only cordons them.
    "fabric-incast": create_row((), *UTILIZATION_METRICS, overrides={
        "steps": [{"action": "drain", "hosts": ["r1h1", "r1h2", "r1h3"]}, DRAIN_RACK]}),
    "fabric-jumbo": create_row(("--mtu", "9000"), *UTILIZATION_METRICS, gigabits_per_second=40),
    "fabric-1gbit": create_row(("--host-rate", "1gbit"), *UTILIZATION_METRICS,
                               overrides={"guests.0.memory": "32MiB"}, gigabits_per_second=4),
    "fabric-slow-host": create_row(
        ("--slow", "r1h0=1gbit"), *INVISIBILITY_METRICS, Metric("drain_seconds", 9)),
    "fabric-competing": create_row((*UPLINK, "--competing-flows", "4"), *CONTEXT_METRICS,
                                   Metric("utilization", is_higher_better=True)),
    "fabric-faults": create_row(UPLINK, Metric("healthy_latency_ms.max", 25),
                                scenario_name="fabric-faults"),
    "fabric-heavy-traffic": create_row(
        (), Metric("switchover_stall_ms.p99", 10), Metric("baseline_stall_ms.p99"),
        Metric("drain_seconds"), scenario_name="fabric-heavy-traffic"),
    # The same moves with so little memory that no queue forms.
    "fabric-floor": create_row((), *CONTEXT_METRICS, overrides={
        "guests.0.memory": "8MiB", "cluster.migration_bandwidth": "64MiB/s"}),
    "fabric-delay-window": create_row(
        UPLINK, *CONTEXT_METRICS, overrides={"tuning.page_control": "delay-window"}),
}
