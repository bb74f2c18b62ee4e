# A resume through a 0.4.0 host removed the deadline

**Found by** reading that release's source, and then reproduced.

**How it showed.** `drain resume` of an expired drain succeeded, and the drain ran on with no deadline. Later versions renew it.

**Cause.** That is what 0.4.0 does, and any endpoint may serve the command.

**Fix.** Both clients read the drains before a resume without a deadline. If one had expired and has no deadline afterwards, they set it again, also after an unknown result.
No status has the deadline's duration, so it counts from the drain's start, as a host counts it for a drain that 0.4.0 started.
Sending that deadline with every resume was rejected, since newer hosts know the exact duration.

**Open.** That is too long for a deadline that was set or renewed later, as an independent, model-run test showed. A 0.4.0 host neither stores the duration nor reports one that a newer host has stored,
so a client that reaches only such hosts cannot know it. `--deadline` avoids it. `test_resume_through_an_old_host_keeps_the_duration_of_a_later_deadline` shows it.

**Limits.** The two steps are not atomic: a client that dies between them leaves no deadline. A repeated `drain` through such a host still removes an expired deadline, unless it passes `--deadline`.

**Cost.** One more read for each resume, and another if the deadline had expired.

**Test.** `test_resume_through_an_old_host_renews_the_deadline`.
