# 390. `work --keep-min` stored no result while the shard of its notices was down

- **Found by** the developer who listed the remainders of earlier fixes.
- **How it showed.** With one node of three down and one replica, workers whose jobs and results were on healthy shards stored nothing. 0.2 went on.
- **Cause.** Bug 34's notices all had one signature, and so one shard in each space.
- **Fix.** A family's notices lie on the shard of its bag of ints, which every merge reads anyway. Their first field ends in the lowest number that hashes there. For that, a node's welcome says how many shards the cluster has.
- **Not chosen.** A rule in the placement for notices would change a stored mapping, on which old and new replicas must agree during an upgrade. A merge by the shards themselves would have to pass a finish's update on from one outbox to another, and hold back the answer through both.
- **Test.** "notices' shard" in `cli.TestNoSilentWrongAnswers`.
- **Cost.** Nothing for each job. A worker's first result still needs the bags of its tuple in every mix of ints and floats, where 0.2 needed them only afterwards. That cannot be avoided: any of them may hold a better tuple, and only the job's claim keeps `wait` from ending meanwhile.
  A worker that has met only nodes of 0.2 does not know the number of shards, so its notices are not seen by the others, and it merges just after its finish, as 0.2 did.
