# 38. `held --host --take-back` missed a hung worker whose node was down

**Found by** a reading of the journal and the manual's history.

**How it showed.** It printed 0 and exited with 0.

**Cause.** Only a worker's node knows its host, and the filter took an unknown host for another one.

**Fix.** If a filter passes over such jobs, the command does the rest, says how to select them, and exits with 4.

**Tests.** `cli.TestHeldByHostDoesNotPassOverWorkersThatNoNodeKnows`.

**Cost.** None.
