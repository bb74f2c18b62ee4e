#!/usr/bin/env python3
"""Shows that every handoff protocol can lose a VM whose destination dies with its gate closed.

The survivor stands for the source and the directory together, and learns of the destination's death
through the fence. In each step, it and the destination receive what the other sent in the previous
step, unless that is lost, and then send their whole history. Any deterministic protocol decides on
a part of these histories, so what holds for them holds for all protocols.

A protocol must open the gate at some step of the run without faults, and so in every run that gives
the destination the same history. The source must not resume after any of those runs, because the
destination may have acknowledged a write. The window is the steps after which a destination can
die, with no message lost and its gate closed, and leave the survivor the history of such a run.

check_handoff_model.py checks that the real protocol has no other window than that after RESUMED.
"""

import itertools
import sys
from collections.abc import Iterator
from typing import Any, NamedTuple

STEP_COUNT = 7
ROUND_TRIP_STEPS = 2

# The message that a side has received in each step, or None.
History = tuple[Any, ...]


class Run(NamedTuple):
    destination: History  # it dies after the last of these steps
    survivor: History


def simulate_run(last_step: int, lost_messages: set[tuple[str, int]]) -> Run:
    """Each lost message is named by its receiver and the step in which it would arrive."""
    run = Run((), ())
    for step in range(1, STEP_COUNT + 1):
        is_delivered = step - 1 <= last_step and ("survivor", step) not in lost_messages
        to_survivor = run.destination if is_delivered else None
        to_destination = None if ("destination", step) in lost_messages else run.survivor
        run = Run((*run.destination, to_destination)[:last_step], (*run.survivor, to_survivor))
    return run


def enumerate_runs() -> Iterator[Run]:
    messages = list(itertools.product(Run._fields, range(1, STEP_COUNT + 1)))
    for is_lost in itertools.product((False, True), repeat=len(messages)):
        for last_step in range(STEP_COUNT):
            yield simulate_run(last_step, set(itertools.compress(messages, is_lost)))


def measure_window(runs: set[Run], gate_step: int) -> int:
    """Returns the window's length in steps, for a protocol that opens the gate at gate_step."""
    gate_history = simulate_run(gate_step, set()).destination
    unsafe_histories = {run.survivor for run in runs if run.destination[:gate_step] == gate_history}
    return sum(simulate_run(step, set()).survivor in unsafe_histories for step in range(gate_step))


def main() -> int:
    runs = set(enumerate_runs())
    has_failed = False
    for gate_step in range(ROUND_TRIP_STEPS, STEP_COUNT):
        window_steps = measure_window(runs, gate_step)
        print(f"gate opens at step {gate_step}: the window is {window_steps} message delays")
        has_failed |= window_steps != ROUND_TRIP_STEPS
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(main())
