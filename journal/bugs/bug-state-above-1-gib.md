# A state above 1 GiB made its attempt hang

An independent, model-run test of the handoff found that a destination silently dropped a state above 1 GiB, so the attempt never ended.
The state was that large because [all send logs left in it](bug-send-logs-in-one-state.md), which has the fix and the test.
