# Hundreds of small clients end a full host, or lock its operator out

- **Found by** an independent, model-run test of [the memory account](../memory-account.md).
- **Symptom.** On a full host under `RLIMIT_DATA`, one client moved 20 MiB each way, and 300 then each read one byte. A drain hung, and in two runs of three the host ended with `bad_alloc`. 0.5.0 ends too.
- **Cause.** There were three. Sampling `/proc` each second showed the first two; the first guess was only the third.
  1. When a timer's callback is slow, gRPC starts another timer thread and keeps it. Each took 9.5 MiB of the headroom, 8 for its stack and 1.5 for a new malloc arena, without asking the account.
     Two of them took the host from 29 MiB to 4 MiB.
  2. A short host closed each new connection, while answered clients kept theirs. So 90 to 143 clients got no reply, and a drain got through only by chance. Connections that took every descriptor did the same.
  3. A connection was charged at its accept, and the next measurement forgot that before its handshake had allocated.
- **Fix.**
  - A thread's stack is 512 KiB; no function of the daemon has a frame of 64 KiB. A host that starts under an rlimit uses one arena.
  - A connection for which there is no memory or descriptor waits, with later ones behind it in the listener's backlog, and takes the place of another: the least recently used one of the client that has most,
    once it is 1 s old. Guest calls and commands of one certificate count as two clients, and all connections that have made no call as one. Reserving places for operators would not do, since a connection's
    certificate is unknown until it has one.
  - A connection stays charged until its first call.
- **Cost.** Under an rlimit, all threads share one malloc lock; not benchmarked. An evicted client reconnects and repeats its call. Each 128 connections in the backlog can delay a new one by 1 s.
- **Test.** `test_full_host_clients.py` and `ConnectionBudgetTest`. The finder's case now answers all 300 clients, with 28 MiB left. Its variant under a cgroup's limit passed before the fix too.
