# 3647. `backup --every` never ends beside its restored cluster

**Found by** the tester of the operator's tools and the connectors.

**How it showed.** After a restore at the same addresses, the command warned for ever, so its supervisor saw nothing.

**Cause.** The session's refusal of another cluster has the code `invalid`, which did not count as final.

**Fix.** It does now. No other `invalid` answer to a backup's requests can pass either.

**Test.** `backup.TestContinuousBackupsEndAtARefusalThatWillStay`.
