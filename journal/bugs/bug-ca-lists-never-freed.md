# A host keeps every CA list that it has loaded

- **Found by** a model-run review of the state that only grows.
- **Symptom.** Each reload with a new list left 32 bytes for each of its CAs.
- **Cause.** `LocalHost::CheckTrust` reads the list without a lock, so no reload knew when the old one was unused.
- **Fix.** Readers count themselves, and a reload that finds none frees all older lists.
- **Cost.** Two atomic operations for each check.
- **Test.** `ReloadFreesTheReplacedAuthorityList`.
