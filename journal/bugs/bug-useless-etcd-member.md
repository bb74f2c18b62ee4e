# Hosts stayed on an etcd member that served nothing

**Found by** an independent, model-run test of etcd's faults, as two bugs.

| member | symptom | cause | fix |
| --- | --- | --- | --- |
| Its disk hangs | A healthy host never saw its drain, and the status advised a fence | A host left a member only after a failed call, and an idle host made none | The [poll of the challenge key](bug-fence-guard.md) times out, which moves the watches too |
| A learner | One starting host in three waited for good | It answers probes, and refuses each call before any timeout | A host leaves a member that has only refused calls for 1 s |

**Test.** `test_member_faults.py`.
