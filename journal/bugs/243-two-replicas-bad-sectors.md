# 243. With `--replicas 2`, bad sectors in different shards added up

**Found by** the fixer of 212 and 214, as what those fixes left.

**How it showed.** Each node lost a sector of its newest log file, with records of a different shard. Both shards waited for `--accept-loss`.

**Cause.** The sector might have held any group's latest state, so all the node's replicas counted as older. The other replica was lost, and a lost one did not vouch for an older one.

**Fix.** A replica whose latest state comes after the damage no longer counts as older. And a lost replica remembers its last entry, and vouches for a log that is at least as up to date (`consensus/lost_voter.go`).
It still does not vote. The shard waits only if the lost log went further and the other's sector may have held that very entry, which is damage to both its logs.

**Test.** `consensus.TestTwoVotersRepairEachOthersWideDamageInDifferentGroups`. `TestALostVoterDoesNotVouchForAnOlderDisk` still holds.

**Cost.** A lost replica's state has 2⁶³ plus its last index, and that entry's term in place of its commit index. Earlier releases take it for lost as before, and ignore the new kind of answer.
