#!/usr/bin/env python3
"""Exhaustive model check of the forwarded and staged writes of docs/protocol.md.

The model has one page of two blocks, which a peer and the guest write in any order. The source
sends a written block in a state, as its bytes or as their digest. The destination may have a
staged copy of any value, or none. States arrive in order and FINAL follows them. A batch is read at
any time after it is taken, and races with the states. After FINAL, the destination must hold the
source's bytes. Each mutant removes one rule and must produce a counterexample.

Not modelled: time, memory bounds, a second attempt, and the handoff (see check_handoff_model.py).
"""

import itertools
import sys
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

BLOCKS = range(2)
VALUES = range(2)
PEER_WRITE_COUNT = 3
GUEST_STORE_COUNT = 2

MUTANTS = (
    "no_digest",            # The destination applies whatever it has staged.
    "digest_of_the_write",  # A reference describes the write, and not the memory when it is sent.
    "ignore_missing",       # The source does not resend what the destination lacked.
    "state_beside_batch",   # A state leaves while a batch has its page.
    "batch_beside_state",   # And the reverse.
    "keep_block_hashes",    # A state does not discard its page's hashes.
    "cut_before_answer",    # FINAL omits the bytes of unanswered references.
    "references_in_final",  # FINAL carries references, and not their bytes.
)

Page = tuple[int, ...]
# Pairs of a block and its value.
Blocks = tuple[tuple[int, int], ...]


class State(NamedTuple):
    source: Page = (0, 0)
    destination: Page = (0, 0)
    peer_write_count: int = 0
    guest_store_count: int = 0
    is_dirty: bool = True
    hashes: Page | None = None
    unsent_writes: Blocks = ()
    batch_phase: str = "none"  # Then "taken", "read" and "stored".
    batch_blocks: Blocks = ()
    state_phase: str = "none"  # Then "sent" and "applied".
    state_blocks: Blocks = ()
    has_references: bool = False
    missing_blocks: Blocks = ()


def store_blocks(page: Page, blocks: Blocks) -> Page:
    return tuple(dict(blocks).get(block, value) for block, value in enumerate(page))


def merge_blocks(earlier: Blocks, later: Blocks) -> Blocks:
    return tuple(sorted(dict(earlier + later).items()))


def read_blocks(page: Page, blocks: Blocks) -> Blocks:
    return tuple((block, page[block]) for block, _ in blocks)


def apply_blocks(page: Page, blocks: Blocks, are_references: bool,
                 mutant: str) -> Iterator[tuple[Page, Blocks]]:
    """Yields each possible result, and the references that it lacks. No two values collide."""
    if not are_references:
        yield store_blocks(page, blocks), ()
        return
    for copies in itertools.product((None, *VALUES), repeat=len(blocks)):
        stored = tuple((block, copy) for (block, digest), copy in zip(blocks, copies)
                       if copy is not None and (copy == digest or mutant == "no_digest"))
        yield store_blocks(page, stored), tuple(
            reference for reference in blocks if reference[0] not in dict(stored))


def list_writes(state: State) -> Iterator[tuple[str, State]]:
    for block, value in itertools.product(BLOCKS, VALUES):
        written = state._replace(source=store_blocks(state.source, ((block, value),)))
        if state.guest_store_count < GUEST_STORE_COUNT:
            # A native guest's page is write-protected only just before its batch is read.
            yield f"the guest stores {value} in block {block}", written._replace(
                guest_store_count=state.guest_store_count + 1,
                is_dirty=state.is_dirty or state.batch_phase != "taken")
        if state.peer_write_count < PEER_WRITE_COUNT:
            yield f"a peer writes {value} in block {block}", written._replace(
                peer_write_count=state.peer_write_count + 1,
                unsent_writes=merge_blocks(state.unsent_writes, ((block, value),)))


def list_batch_steps(state: State, mutant: str) -> Iterator[tuple[str, State]]:
    if state.batch_phase == "none":
        if state.is_dirty and (state.state_phase == "none" or mutant == "batch_beside_state"):
            yield "a batch is taken", state._replace(
                batch_phase="taken", is_dirty=False, unsent_writes=())
    elif state.batch_phase == "taken":
        blocks = tuple((block, value) for block, value in enumerate(state.source)
                       if state.hashes is None or state.hashes[block] != value)
        yield "the batch is read", state._replace(
            batch_phase="read", batch_blocks=blocks, hashes=state.source)
    elif state.batch_phase == "read":
        yield "the batch is stored", state._replace(
            batch_phase="stored", batch_blocks=(),
            destination=store_blocks(state.destination, state.batch_blocks))
    else:
        yield "the batch is answered", state._replace(batch_phase="none")


def list_state_steps(state: State, mutant: str) -> Iterator[tuple[str, State]]:
    if state.state_phase == "none":
        if not state.unsent_writes or (
                state.batch_phase != "none" and mutant != "state_beside_batch"):
            return
        blocks = (state.unsent_writes if mutant == "digest_of_the_write"
                  else read_blocks(state.source, state.unsent_writes))
        for has_references in (False, True):
            yield f"{'references' if has_references else 'bytes'} are sent", state._replace(
                state_phase="sent", state_blocks=blocks, has_references=has_references,
                unsent_writes=(), hashes=state.hashes if mutant == "keep_block_hashes" else None)
    elif state.state_phase == "sent":
        for page, missing in apply_blocks(
                state.destination, state.state_blocks, state.has_references, mutant):
            yield f"the state arrives and lacks {len(missing)} copies", state._replace(
                state_phase="applied", destination=page, missing_blocks=missing)
    else:
        missing = () if mutant == "ignore_missing" else state.missing_blocks
        yield "the state is answered", state._replace(
            state_phase="none", state_blocks=(), has_references=False, missing_blocks=(),
            unsent_writes=merge_blocks(missing, state.unsent_writes))


def can_cut_lose_write(state: State, mutant: str) -> bool:
    """FINAL has the whole page if it is dirty, and otherwise the blocks that may be missing."""
    if state.batch_phase != "none" or state.is_dirty:
        return False
    is_resent = state.has_references and mutant != "cut_before_answer"
    final_blocks = read_blocks(
        state.source, merge_blocks(state.state_blocks if is_resent else (), state.unsent_writes))
    blocks_in_flight = state.state_blocks if state.state_phase == "sent" else ()
    return any(
        result != state.source
        for page, _ in apply_blocks(
            state.destination, blocks_in_flight, state.has_references, mutant)
        for result, _ in apply_blocks(page, final_blocks, mutant == "references_in_final", mutant))


def search_states(mutant: str) -> tuple[int, list[str] | None]:
    """Returns the number of states visited, and the shortest counterexample if there is one."""
    paths: dict[State, list[str]] = {State(): []}
    queue = deque(paths)
    while queue:
        state = queue.popleft()
        if can_cut_lose_write(state, mutant):
            return len(paths), paths[state]
        for event, successor in itertools.chain(list_writes(state), list_batch_steps(state, mutant),
                                                list_state_steps(state, mutant)):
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
