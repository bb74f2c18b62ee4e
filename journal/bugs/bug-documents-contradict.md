# The documents contradicted each other

- **Found by** an independent, model-run review of the promises, in 11 places.
- **Symptom.** For example, the help of `bench` claimed to check every promise, although no checker covers P6. The help of `migrate` said that status 1 means "not moved", although it can mean "unknown".
  The stall target of `rack-drain` was 30 ms in the manual and 20 in its scenario.
- **Cause.** Not recorded.
- **Fix.** The manual, the help texts and the comments of the API were edited to agree. The target is 20 ms.
- **Test.** None compares them. `test_documentation.py` checks the links and the README's expected failures.
