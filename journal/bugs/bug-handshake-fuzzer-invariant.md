# The handshake fuzzer rejected a valid hello

- **Found by** a run of each fuzzer for ten minutes.
- **Symptom.** `handshake_fuzzer` aborted once it drew a well-formed hello of protocol version 3.
- **Cause.** The test was wrong. It required an incomplete handshake to have sent nothing, but over TCP the server answers the hello and then waits
  for the padding.
- **Fix.** An incomplete handshake must have sent something exactly if it waits for the padding.
- **Test.** `src/io/session/handshake_fuzzer.cc`, with the input `LAAaABguKBoKIAoaZWN1dG92ZXJISEhISEhISEhISEhISEhISEgwSEhASCAgAQ==` in base64.
- **Open.** An input of at most 4,096 bytes cannot hold the padding, so the checks of a complete handshake run only for version 2.
