# A dry run's verdict differed from what the drain did

Found by independent, model-run tests of the operator's tools and of the guards. The tests are in `src/core/drain/scheduler/drain_plan_test.cc`.

| how it showed | cause | fix |
| --- | --- | --- |
| "Fits" for a host that a running drain was about to fill | That drain's VMs took no memory once their planned host was no candidate | They are placed again first |
| "Meets its deadline" for a host that kept the `--bandwidth` of its running drain | The plan used only the settings of the request | It uses those that each host would get, and checks their deadline too |
| A native guest was planned onto a host that always refuses it | Placement knew neither the guest's processor features nor the host's | Both are reported, and 0.4 runs no native guest |
| "Fits" for 7,000 VMs and room for 6,800 | The report was cut at a size limit, with no mark | It counts the rest by their requirements. If even those overflow, the plan has a blocker |
| A host with 8,500 anti-affinity groups could never report or drain | Its records exceeded a transaction | Each part has a limit. Admission still knows every group |
| "Does not fit" for 7 VMs that fit on 2 hosts | A heuristic's failure was taken for a proof | A backtracking search follows, of up to 4 million steps and 2,048 VMs |
| After a destination's pause of 4 s, one VM took another's only room for good | A source that left its plan saw only the published usage | The plan says what is left on nearly full hosts, and the source keeps to that |
| A source cancelled attempts when its own link slowed | It compared the rate with the destinations' earlier ones | It moves no attempt while its link is the bottleneck (`SmallerShareOfAnUplinkCostsNoAbort`) |

Cost: a VM whose only other room is planned for another source waits for its silent host until that is fenced, or for 2 minutes. Waiting without limit
was rejected, since the other source may have been cancelled, and a stopping host must become empty. So a longer silence can still block a tight drain.
Bin packing is NP-hard, so the search can miss a placement of a large, tight drain.

A retry could follow after 6.25 s, since the jitter was added to the limit of 5 s (`RetryFollowsWithinFiveSeconds`).

[Until a later fix](bug-dry-run-ignores-memory-limits.md), a plan did not know a destination's cgroup limit or rlimit. Publishing the free memory was considered. The cheap measurement is too low when
guests have written their pages, which would refuse drains that fit, and the exact one walks every guest's pages on the host loop.

The first version of the limits waited only for a planned host that had room. A paused host's usage still counts the VM's own reservation, so the case
returned in two runs of three.
