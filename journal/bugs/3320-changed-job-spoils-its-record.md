# 3320. A Go handler that changes its job spoils the job's record

The tester of the clients found that after `job[0] = "result"`, none of ten finished jobs had a record.

**Cause.** The handler got the loop's own tuple, which the record, the observer and the hash of failed jobs read afterwards.

**Fix.** It gets a copy, as a batch's handler already did. That costs one small allocation for each job, and a copy of its bytes fields.

**Test.** `TestAHandlerMayChangeItsJob`.
