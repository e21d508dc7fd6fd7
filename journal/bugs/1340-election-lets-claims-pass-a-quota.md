# 1340. An election lets claims pass a quota

- **Found by.** The simulation of quotas, once another fix had shifted its timing.
- **How it showed.** A space held four times its quota, and granted a claim just after shard 0 had got a new leader.
- **Cause.** That leader reported every shard as silent until it had booked, and claims leave silent shards out.
- **Fix.** Its answers of the first second say that they are early. Those never lower the size that claims go by, and confirm no new quota.
- **Test.** `leader.TestClaimsStayRefusedWhileShardZeroChangesItsLeader`.
