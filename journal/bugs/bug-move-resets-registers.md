# A move reset the GS base

**Found by** an independent, model-run test of native guests.

**How it showed.** A guest that addressed memory through GS crashed after a move.

**Cause.** The saved state had only the registers that C programs use. It also lacked the segment selectors, PKRU and the MPX and APX state,
and `arch_prctl` refused to restore an FS base in the upper half of the address space.

**Fix.** `abi_extra_registers` holds them, encoded so that the initial state is all zeros. Version 0.5 ignores trailing bytes, so any other
state travels in a new field and leaves the old one empty, which that version rejects.

**Cost.** A guest that has set one of these cannot move to a host of version 0.5, and one that leaves such a host still loses them.

**Test.** `test_segment_registers_survive_moves` in `tests/e2e/test_native_calls.py`. The test machine's processor has no PKRU, MPX or APX,
so those parts were not run.
