# 1424. A cancel beside a dead shard stops at groups and retried jobs

It is [fixed](../bugs/1424-cancel-stops-at-groups-beside-a-dead-shard.md) in 0.7.
