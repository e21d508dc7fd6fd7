# 3720. A new `backup --every` that is refused ends the old one too

**Found by** the tester of the operator's tools and the connectors, by reading.

**How it showed.** The cluster version rose although the new command had stored nothing, and the old program could then take no backup either.

**Cause.** The command wrote what it supports into the mark before its first try.

**Fix.** Where it goes on from an older program's mark, it does so with its first stored instant.

**Test.** `upgrade.TestARehearsalCannotTakeOverAHistoryOfRelease06`.
