# The swarm and the handoff model could not reach the restore bugs

Found by an independent, model-run review of the tests. After it had failed, the swarm was narrowed twice: it restored only a converged world with no sealed copy, cancelled the fences in flight, and took a second backup
if a VM had gone since the first. The model restored only under the manual's conditions. Both passed while a restore could run a VM twice.

The swarm now restores any backup at any moment, as [the manual](../../docs/testing.md#the-swarm) describes. With the attachment switched off, so that hosts behaved as before [generations](../directory-generations.md), it found:

| result | seeds |
| --- | --- |
| A live VM reads as lost or not found | 1,383 of the first 4,066 with a restore, from seed 4 |
| A new VM takes a live one's name | 156, from seed 144 |
| A late copy of a command writes after its result | 74, from seed 31 |
| A VM resumes from stale state | Seeds 9564 and 14671 |
| Two hosts run a VM | Seeds 13255 and 53798, with the lookups switched off so that they did not fail first |

Those numbers are of that build. Faults at random times reached two running copies in only 2 of 12,000 seeds, since FINAL must arrive and ABORT must not. So most seeds with a restore now
cut the two directions of a handoff at different moments, and let one side decide. An abort with one claim was then caught three times in 77 such seeds, where 4,066 had missed it.

With generations it found seven more bugs: [a forgotten attempt](bug-forgotten-attempt-after-restore.md), [a creation](bug-creation-crosses-restore.md), [a destroyed VM](bug-destroyed-vm-is-claimed.md),
[a late command](bug-command-runs-again-after-restore.md), [a freed copy](bug-freed-copy-stays-claimed.md), [an erased cordon](bug-erased-cordon-is-confirmed.md) and [a route](bug-route-to-undone-abort.md).
Each needs something that the restore model omits: a second attempt, a name, a route, a command, or a host that forgets.

## What it does not check

- A silent host that no record names is killed when the directory opens without it, unless a host that has reported has it as a successor in the ring. The others' verdict is then true, so no check needs an exemption.
- It destroys each VM that needs a decision. That includes a VM that was `lost` before the restore: a copy that had missed the abort shows as `suspended` again.
- A completed drain may read as unfinished while a host has yet to confirm its directive in this generation.
- `trust_old_abort`, `keep_old_commit`, `accept_old_final` and `report_before_claim` were caught at most twice in 20,000 seeds, so transcripts in `mutation_test.cc` catch them. The swarm's tests catch the other eight mutants.

`check_handoff_model.py` now has the claims, and restores in any state and any number of times: 422,475 states without a peer's operation.
