# A fault of 0.8 s aborted an attempt with required peers

- **Found by** an independent, model-run test of [the repeated PREPARE](bug-required-peer-vetoes-only-once.md).
- **Symptom.** With `--require-peers`, a short pause of the destination after the first round discarded the copy, and the reason blamed a healthy
  peer.
- **Cause.** A peer's host vetoes after 400 ms, and the first veto of any repeat ended the attempt.
- **Fix.** The veto of a repeat counts as no answer. It blocks the cut, and ends the attempt after 5 s.
- **Test.** `RequiredPeersTest.ShorterVetoOnlyDelaysTheCut`.
