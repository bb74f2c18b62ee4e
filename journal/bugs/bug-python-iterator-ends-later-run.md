# A finished iterator of the Python client ended a later one's session

- **Found by** an independent, model-run test of the clients.
- **Symptom.** A program read every reply of `run_calls` without exhausting the iterator. When that was freed during the next `run_calls`, calls failed with `outcome_unknown`.
- **Cause.** An iterator took every unanswered call of the session for its own, both when it was freed and when it was resumed.
- **Fix.** Only the latest iterator owns the calls. An earlier one that has calls left starts a new run, and an iterator of a closed session raises.
- **Cost.** None.
- **Test.** `test_python_iterator_that_has_no_reply_left_disturbs_no_later_one` in `tests/e2e/test_dead_clients.py`.
