# 170. Priorities of finished campaigns stalled every checkpoint

- **Found by** the tester of a shard's state.
- **How it showed.** After 30 campaigns whose jobs began with an ID and had a priority, an empty cluster had 183 elections a minute.
- **Cause.** Each such space leaves 1,025 numbers in each shard's ledger, and `Save` sorted and encoded those of all shards in one turn. The counts of notes and replacements, and the tallies, were saved in the same way.
- **Fix.** The numbers are kept in a row for each space, which is copied when it first changes after a checkpoint. `Save` takes only pointers and plain copies, and the checkpoint sorts and encodes them off the loop.
  From version 3 on each row is a record of its own, written only if it has changed. Priorities are still never forgotten, since a bag's version must not repeat.
- **Tests.** `TestSavingDoesNotGoThroughThePrioritiesOfFinishedCampaigns` and `TestARestartFindsThePrioritiesOfTheLastCheckpoint` in `machine`. The case now has no election, and its longest update takes 0.04 s.
- **Cost.** New records at version 3. The first checkpoint at that version moves the old numbers into them.
