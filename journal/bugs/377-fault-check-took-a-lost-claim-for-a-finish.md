# 377. The fault check's Python worker reported a lost claim as a finish

**Found by** a control run for the [bound with five replicas](../five-replicas.md).

**How it showed.** The check failed with "job 332 was finished a second time". The job had one result, from its second try.

**Cause.** The worker was wrong, and not the product. Since a `jobs` loop outlasts outages, its `with job:` only logs a lost claim, as the manual says. The worker still took the end of the block for a finish,
so one that was frozen past its job's maximum age said "finished". Under heavy load Python workers seldom hold a job, which hid this.

**Fix.** The worker calls `job.finish()`, which raises `ClaimLost`. Every finish and every refusal is still accounted for.

**Test.** `faultcheck --python PYTHON --nodes 3 --shards 4 --workloads campaign --faults delay --duration 45s --jobs 200` failed in 2 of 2 runs before, and passed in 2 of 2 after.

**Cost.** The check no longer finishes by the end of a block, which makes the same request.
