# 1006. Groups' members fill memory, and stall the cluster

- **Found by.** A trial of features together, and a trial of the servers' entrances.
- **How it showed.** Groups for a dead shard took nodes with `--memory 256MiB` to 1,549 MiB. One settle with two million members stalled the cluster for 30 s.
- **Cause.** Only finishes were bounded by a stalled outbox. Each member got a record of its own, all in one entry.
- **Fix.** An out of groups stands by as a finish does, at the leader and at the gateway. The members of a run share a note, with one record for 256 numbers. The two cases now peak at 173 and 140 MiB, and a bystander waits 0.1 s.
- **Test.** `TestFewGroupsAreKeptForAShardThatIsDown` and `TestTheMembersOfARunShareTheirNote`.
- **Cost.** A claim of members reads and rewrites their block's record. Runs of fewer than eight still get a note for each member.
