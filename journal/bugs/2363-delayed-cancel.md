# 2363. An HTTP `cancel` that was given up removes later jobs

- **How it shows.** A `cancel` without a cursor waits at a frozen node, and its hang-up does not arrive. Its caller repeats it elsewhere, and writes new jobs. At the thaw, it removes a batch of those.
- **Cause.** Nothing in the request says which tuples its caller meant.
- **Fix.** A `cancel` needs an ID, as an HTTP take does. The repeat records its outcome, so the late try changes nothing. A caller that gives up without a repeat has an unknown outcome, as after any write.
- **Rejected.** A cursor that bounds each step by the bags' tails. Tuples are numbered for each bag, and a pattern in a keyed space covers millions of bags, so the cursor cannot hold them all. The shard's count of appends bounds only bags that have been empty since.
- **Test.** `TestLateTriesOfACancelLeaveLaterJobs`.
