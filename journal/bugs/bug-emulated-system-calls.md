# Emulated system calls gave wrong answers

**Found by** two independent, model-run tests of native guests.

**How it showed.** `perror`, `fdopen` and `clock_getres` crashed a guest, `dprintf` printed nothing, `clock()` and CLOCK_TAI were wrong, and
`sem_timedwait` and `pthread_cond_timedwait` spun for ever.

**Cause.** The SDK had no descriptors, treated every unknown clock as CLOCK_MONOTONIC, and answered `futex`, `mprotect` and the signal calls
with 0 and no effect.

**Fix.** It keeps a descriptor table, signal actions and a mask, sleeps in a futex wait until its timeout, and maps each clock or refuses
it. The daemon carries CPU time across a move. What it cannot do is an error: `mprotect` after the C library's start, a handler for a fault,
and raising a signal that is handled or blocked.

**Cost.** A program needs to be linked again.

**Test.** `test_c_library_gives_the_right_answer_or_an_error` and `test_cpu_time_continues_across_a_move` in
`tests/e2e/test_native_calls.py`.
