# 264. Copies started one by one beside a 0.2 original mixed with it

**Found by** the tester of the fix of [93](93-copied-cluster.md).

**How it showed.** An upgrade was rehearsed in copies that started three seconds apart. They became no branch, and the original later lost jobs.

**Cause.** Release 0.2 ignores inquiries, so each copy took itself for a node that had moved during an upgrade, and never learned that its original ran.

**Fix.** Such a copy also writes to its listed address as a node of another cluster. An earlier release answers that with its node ID, which proves that the original runs. The copy then waits for the other copies.

**Tests.** `cluster.TestCopiesBesideOriginalsOfAnOlderReleaseBecomeABranch`.

**Cost.** The original logs a warning of a stranger. [Branches](../cluster/branches.md) lists what remains if the original is down.
