# 3115. A drain that is refused for a job's save has already removed jobs

**Found by** the tester of inputs.

**How it showed.** Up to 234,465 jobs had left the bag and were in no part, until the saved job was gone.

**Cause.** The refusal of one take stopped the drain, with the earlier takes unsaved.

**Fix.** A refused take counts as a none. The drain completes its file and exits with 4, or with 2 if it has removed nothing. The cluster has no record of such a take, so the state lists it, and the check after a restore passes over it. Its name stays open until it is acknowledged. A copy of the request from a killed or overtaken run could take tuples just before that, if the job has gone in that same moment.

**Tests.** `exporter.TestADrainThatMeetsAMemberCompletesItsPart`.
