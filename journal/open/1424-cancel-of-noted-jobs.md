# 1424. A cancel beside a dead shard stops at groups and retried jobs

This is what the fix of [1420](../bugs/1420-cancel-starts-last-jobs.md) leaves of [1232](../bugs/1232-cancel-beside-a-dead-shard.md). Only members whose last job the pattern may match on the silent shard need to stay. But a shard counts only notes, and a take cannot pass over single members.
