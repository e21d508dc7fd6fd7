# 3320. A Go handler that changes its job spoils the job's record

The tester of the clients found that after `job[0] = "result"`, none of ten finished jobs had a record.

**Cause.** The handler got the loop's own tuple, which the record, the observer and the hash of failed jobs read afterwards.

**Fix.** It gets a copy, as a batch's handler already did. That costs one small allocation for each job, and a copy of its bytes fields.

**Test.** `TestAHandlerMayChangeItsJob`.

**The first fix broke the fault check.** Its loops match an observer's report to a run by the tuple's memory, as a user's program could in 0.6. So the report has the handler's copy, unless the handler has changed that. The check is as it was.
