# 221. A repaired node doubted itself again at its next restart

**Found by** the tester of the fixes of recovery and membership.

**How it showed.** A node had a bad bit and was repaired. Restarted beside a dead node before its next checkpoint, it stopped all shards and refused `node vouch`.

**Cause.** The bad record stays until a checkpoint releases it, and each start that read it took the whole disk for older.

**Fix.** Every segment opens with all states, so damage before a sound opening hides none. The start that first met the damage wrote its doubts into such an opening,
and they last until they are resolved. Entries are judged for each group, as in bug 212. So nothing has to record which damage is old.

**Tests.** `consensus.TestDamageThatHasBeenRepairedCostsNothingAtTheNextRestart` and `wal.TestALogIsOlderWhileItsDamageMayHideALatestState`.

**Cost.** None.
