# 3114. A Python worker of a lost cluster keeps its job in the restored one

**Found by** the tester of backups and the operator's tools.

**How it showed.** The job was still held after 70 s, with a lease of 2 s.

**Cause.** Each hello listed the claim, and the node resumed it before the client saw the other cluster's ID and hung up.

**Fix.** A hello names the cluster that its claims are from, and a node of another resumes none. A library of 0.6 names none, so its worker must still be restarted.

**Tests.** `gateway.TestAClientOfAnotherClusterHoldsNoClaim`.
