# 400. After an upgrade from 0.2, a stage that was finished before it had "never had a job"

- **Found by.** The tester of the operator's tools.
- **How it showed.** Two stages shared a bag, and the first was done under 0.2. After one finish under version 3, `work --after FIRST --until-done` did its jobs and exited with 1.
- **Cause.** The fix of 253 began a bag's list of finished values at its first finish under version 3, and took any list with room for complete.
  The same went for a list that had missed values while the shard's 65,536 places were full, once a dropped space had freed some.
- **Fix.** A list that misses a job gets a mark that is no value's hash, and then never says "none" (`machine/past_values.go`). This covers a restored backup of 0.1 or 0.2 too.
- **Test.** `leader.TestJobsThatFinishedBeforeVersion3LeaveTheirValuesUnknown` and `machine.TestAValueThatFoundNoRoomStaysUnknownOnceThereIsRoom`.
- **Cost.** One of a field's 64 places. The values of jobs that older releases finished are gone, so a worker that comes late to such a stage is still told that the cluster cannot tell, and exits with 1.
  Release 0.2 kept only a count for each bag, so a stage that it finished looks the same as a misspelt one (bug 253). That is open as [457](457-stage-that-02-finished.md).
