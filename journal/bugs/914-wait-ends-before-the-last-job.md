# 914. `wait` ends before a group's last job exists

- **Found by.** A review of the journal.
- **How it showed.** A finish delivered its members, and its shard went down with the last job. The members ran, their `wait` returned, and a probe found no last job.
- **Cause.** A report that came before its last job was stored, and no longer counted as work.
- **Fix.** Such a report is a running message until the last job has arrived. An early report within one shard goes through that shard's own outbox.
- **Test.** `TestAWaitForMembersGoesOnUntilTheirLastJobHasArrived`, and `models/fan_in.pml`, which had excused the case.
- **Not chosen.** Posting members only after their last job has arrived. A settle's parcels are shared and travel unopened, so that would hold up other messages, or cost every finish an opening.
