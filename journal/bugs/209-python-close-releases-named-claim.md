# 209. Python's `close()` released a named claim that no caller had got

- **Found by** the tester of the fixes of takes.
- **How it showed.** A task was cancelled as its named claim won, and its program closed the space. The repeat returned a job that another worker got too, 5 times in 5.
- **Cause.** A close released every claim that was not handed on, and the shard still gave the first answer to the repeat.
- **Fix.** The client notes whether a named claim has reached a caller, after its reads. A close releases only those that have.
- **Tests.** `test_a_close_keeps_a_named_claim_that_no_caller_has_got` and `test_a_close_releases_a_named_claim_that_a_retry_has_got`.
- **Cost.** If no repeat comes, the job is back after its lease and not at once, and has used a try.
