# 91. `/readyz` called an empty node ready

**Found by** trying other systems' public bug reports here.

**How it showed.** Servers got new disks one at a time, each after the last one's `/readyz`. That came after 0.2 s, before the copy, and up to 6 of 16 shards were lost.

**Cause.** Readiness asked only whether every shard had a known leader.

**Fix.** A node is ready once it has made up for its absence (`cluster/readiness.go`). With its old folder, all its replicas must vote again. The finding proposed the same for an empty folder,
but a new machine often has a new address, and then holds nothing until `--rebuild-after` has passed. So a node that joined empty waits until the catalog's leader has heard, after the join,
from every voter of every group that it is sound. That wait is noted in `identity`, so a restart does not end it. Both conditions are met once and then left alone,
or one dead node would take every other out of a load balancer.

**Tests.** `cluster.TestServersThatAreReplacedAsSoonAsTheLastIsReadyLoseNothing`, `TestARestartedNodeIsReadyOnlyOnceItsReplicasVote` and `TestADeadNodeMakesNoOtherUnready`.

**Cost.** A node that joins is ready up to a second later, and not at all while some shard lacks a replica. It serves clients meanwhile. New keys in `identity`, reports and news, which older programs ignore.
