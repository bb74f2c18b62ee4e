# A renewal of its certificate aborted a Python client

- **Found by** an independent, model-run test of the clients.
- **Symptom.** About one in eight renewals with the guide's `install` command ended a busy client with SIGABRT.
- **Cause.** The client read its files, and verified a second read of them. The first could be of a file that was still empty, and gRPC asserts that a
  key and a certificate are not.
- **Fix.** The client verifies the bytes that it passes to gRPC. The `ssl` module loads keys only by path, so they go through `memfd_create`, and
  never to a disk.
- **Cost.** The Python client needs Linux.
- **Test.** `test_python_ignores_a_file_that_it_read_in_the_middle_of_a_renewal`.
