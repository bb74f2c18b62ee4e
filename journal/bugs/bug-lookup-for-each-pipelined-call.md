# Each pipelined grant waits for a look-up of the same name

- **Found by** an independent review's script for [imported grant tables](../memory-account.md), whose set-up of six million grants no longer ended within 120 s.
- **Cause.** A name may have passed to another VM, so each call asks etcd, or without etcd the host of the known VM. A stream made one round trip for each call: 15,000 to 60,000 a second for six streams.
- **Fix.** Consecutive calls of one batch that name the same VM share a look-up. It began after all of them had arrived, and holds only within one slice of 256 calls in which none has waited.
- **Cost.** None.
- **Test.** `CallsOfOneSliceShareTheLookupOfTheirName` and `CallLooksUpAnotherNameAndAfterAWait`.
