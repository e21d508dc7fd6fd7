# 211. A slow node kept new nodes unready

**Found by** the tester of the fixes of recovery and membership.

**How it showed.** While one of four nodes was slow, a new node's `/readyz` stayed at 503, although no shard lacked a replica.

**Cause.** A slow node resigns as a stopping one does, and the fix of bug 91 took every resigning node for unsound.

**Fix.** A report says whether slowness is the only reason, and the node's replicas then count. A stopping node's still do not.

**Test.** `cluster.TestASlowNodeKeepsNoNewcomerUnready`.

**Cost.** One more key in reports, which older programs ignore.
