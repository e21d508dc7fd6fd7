# 1131. A slip in every answer parks jobs, or runs them for nothing

- **Found by.** The tester of the worker loops' fixes. No release had it.
- **How it showed.** A child wrote `out` for `outs`, and both jobs were parked. Release 0.4 exits with 2 at the first answer.
- **Cause.** The fix of 1022 counted every breach of the protocol as the job's crash.
- **Fix.** Only what one job's data may cause is a crash: bytes that cannot be decoded, and the wrong number of rows. A wrong key, type, `n` or order ends the worker again, at no cost to its jobs.
- **Test.** `TestPersistentChildren`, `TestWorkInBatches` and `TestAChildsOwnFaultParksNoJob`.
