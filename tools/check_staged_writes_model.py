#!/usr/bin/env python3
"""Exhaustive model check of the staged writes that journal/peer-writes.md proposes.

A peer sends each write to the source and to the destination, which stages it. The source sends only
a reference to it. The model has one page of two blocks, which a peer and the guest write in any
order. A staged copy may be lost, late or evicted, and may differ from what the source received. A
batch is read at any time after it is taken, and races with the states. At the cut, the destination
must hold the source's bytes. Each mutant removes one rule and must produce a counterexample.

Not modelled: time, memory bounds, a second attempt, and the handoff (see check_handoff_model.py).
"""

import itertools
import sys
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

BLOCKS = range(2)
VALUES = range(2)
PEER_WRITE_COUNT = 2
GUEST_STORE_COUNT = 2

MUTANTS = (
    "no_digest",                  # The destination applies whatever it has staged.
    "ignore_missing",             # The source does not resend what the destination lacked.
    "keep_older_references",      # A batch does not supersede its page's unsent references.
    "references_beside_batch",    # References leave while a batch has their page.
    "batch_beside_references",    # And the reverse.
    "keep_block_hashes",          # References do not discard their page's hashes.
    "cut_before_answer",          # The cut does not wait for the answer to references.
    "references_in_final",        # FINAL carries references, and not their bytes.
)

Page = tuple[int, ...]


class Reference(NamedTuple):
    block: int
    digest: int  # Of the bytes that the source applied; no two values collide.
    staged_value: int


class State(NamedTuple):
    source: Page = (0, 0)
    destination: Page = (0, 0)
    peer_write_count: int = 0
    guest_store_count: int = 0
    is_dirty: bool = True
    hashes: Page | None = None
    unsent_references: tuple[Reference, ...] = ()
    batch_phase: str = "none"  # Then "taken", "read" and "stored".
    batch_blocks: tuple[tuple[int, int], ...] = ()
    state_phase: str = "none"  # Then "sent", and "applied" or "missing".
    sent_references: tuple[Reference, ...] = ()


def store_block(page: Page, block: int, value: int) -> Page:
    return (*page[:block], value, *page[block + 1:])


def apply_references(page: Page, references: tuple[Reference, ...],
                     mutant: str) -> Iterator[tuple[Page, bool]]:
    """Yields each possible result, and whether it lacks a write."""
    for are_staged in itertools.product((False, True), repeat=len(references)):
        result, is_missing = page, False
        for (block, digest, staged_value), is_staged in zip(references, are_staged):
            if is_staged and (staged_value == digest or mutant == "no_digest"):
                result = store_block(result, block, staged_value)
            else:
                is_missing = True
        yield result, is_missing


def list_writes(state: State) -> Iterator[tuple[str, State]]:
    for block, value in itertools.product(BLOCKS, VALUES):
        written = state._replace(source=store_block(state.source, block, value))
        if state.guest_store_count < GUEST_STORE_COUNT:
            yield f"the guest stores {value} in block {block}", written._replace(
                guest_store_count=state.guest_store_count + 1, is_dirty=True)
        for staged in VALUES if state.peer_write_count < PEER_WRITE_COUNT else ():
            yield f"a peer writes {value} in block {block} and stages {staged}", written._replace(
                peer_write_count=state.peer_write_count + 1,
                unsent_references=(*state.unsent_references, Reference(block, value, staged)))


def list_batch_steps(state: State, mutant: str) -> Iterator[tuple[str, State]]:
    if state.batch_phase == "none":
        if state.is_dirty and (state.state_phase == "none" or mutant == "batch_beside_references"):
            kept = state.unsent_references if mutant == "keep_older_references" else ()
            yield "a batch is taken", state._replace(
                batch_phase="taken", is_dirty=False, unsent_references=kept)
    elif state.batch_phase == "taken":
        blocks = tuple((block, value) for block, value in enumerate(state.source)
                       if state.hashes is None or state.hashes[block] != value)
        yield "the batch is read", state._replace(
            batch_phase="read", batch_blocks=blocks, hashes=state.source)
    elif state.batch_phase == "read":
        page = state.destination
        for block, value in state.batch_blocks:
            page = store_block(page, block, value)
        yield "the batch is stored", state._replace(
            batch_phase="stored", batch_blocks=(), destination=page)
    else:
        yield "the batch is answered", state._replace(batch_phase="none")


def list_reference_steps(state: State, mutant: str) -> Iterator[tuple[str, State]]:
    if state.state_phase == "none":
        if state.unsent_references and (
                state.batch_phase == "none" or mutant == "references_beside_batch"):
            yield "references are sent", state._replace(
                state_phase="sent", sent_references=state.unsent_references, unsent_references=(),
                hashes=state.hashes if mutant == "keep_block_hashes" else None)
    elif state.state_phase == "sent":
        for page, is_missing in apply_references(state.destination, state.sent_references, mutant):
            phase = "missing" if is_missing else "applied"
            yield f"the references are {phase}", state._replace(
                state_phase=phase, sent_references=(), destination=page)
    else:
        needs_resend = state.state_phase == "missing" and mutant != "ignore_missing"
        yield "the references are answered", state._replace(
            state_phase="none", is_dirty=state.is_dirty or needs_resend)


def can_cut_lose_write(state: State, mutant: str) -> bool:
    """FINAL has the whole page if it is dirty, and otherwise the blocks that peers have written."""
    phases = ("none", "applied", "missing") if mutant == "cut_before_answer" else ("none",)
    if state.batch_phase != "none" or state.state_phase not in phases or state.is_dirty:
        return False
    if mutant == "references_in_final":
        return any(page != state.source for page, _ in apply_references(
            state.destination, state.unsent_references, mutant))
    final_blocks = {reference.block for reference in state.unsent_references}
    return any(state.destination[block] != state.source[block]
               for block in BLOCKS if block not in final_blocks)


def search_states(mutant: str) -> tuple[int, list[str] | None]:
    """Returns the number of states visited, and the shortest counterexample if there is one."""
    paths: dict[State, list[str]] = {State(): []}
    queue = deque(paths)
    while queue:
        state = queue.popleft()
        if can_cut_lose_write(state, mutant):
            return len(paths), paths[state]
        for event, successor in itertools.chain(list_writes(state), list_batch_steps(state, mutant),
                                                list_reference_steps(state, mutant)):
            if successor not in paths:
                paths[successor] = [*paths[state], event]
                queue.append(successor)
    return len(paths), None


def main() -> int:
    has_failed = False
    for mutant in ("design", *MUTANTS):
        state_count, events = search_states(mutant)
        outcome = "no write is lost" if events is None else "lost after: " + "; ".join(events)
        print(f"{mutant}, {state_count} states: {outcome}")
        has_failed |= (events is None) != (mutant == "design")
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(main())
