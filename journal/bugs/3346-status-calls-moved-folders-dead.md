# 3346. `status` calls moved folders dead, and advises a recovery

**Found by** the tester of the operator's tools.

**How it showed.** Two of three folders were moved to new addresses. At the third node, `status` and `recover` never named them, and offered to give up writes.

**Cause.** A copy that has not settled answers no survey, and the nodes that it asked did not keep its address.

**Fix.** A node remembers the copies that ask it while their originals are silent. It reports them in a survey, so `status` at any member names them with the command that lets them go on. They are also leads for `recover`.

**Tests.** `cluster.TestStatusAndRecoverFindFoldersThatWaitAtNewAddresses`.
