# Open: the CLI can time out behind about 40 hung hosts

- **Found by** reading, when [the limit of three hosts](bug-command-stops-at-three-hung-hosts.md) was undone.
- **Cause.** The CLI adds four endpoints a second, and its timeout is 10 s. It misses a healthy endpoint if about 40 hung ones come first in its shuffled list.
- **Not fixed.** More copies of a command [slow parallel drains](bug-parallel-drains-end-unknown.md).
- **Test.** None. `test_command_passes_a_rack_that_hangs_on_it` covers 16 hung hosts.
