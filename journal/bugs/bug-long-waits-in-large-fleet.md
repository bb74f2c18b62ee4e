# Open: operations took up to 26 s in a fleet of 200 hosts

- **Found by** a model-run benchmark at full traffic, with no fault.
- **Cause.** Unknown. [Three causes of such a backlog are known](../long-waits.md#operations), but that run was not traced.
- **Not fixed.** It was not repeated on real machines. In the simulator, the longest of 23 million operations of `fleet-wide-full` takes 4 ms.
- **Test.** None.
