# 194. Under an older catalog leader, an empty node was ready at once

**Found by** the tester of the operator's tools, in the fix of bug 91.

**How it showed.** A cluster of 0.1 or 0.2 was upgraded by replacing its servers, each after the last one's `/readyz`. The first new node was ready after 0.3 s, holding nothing, and the next step lost every shard.

**Cause.** The catalog's leader told a new node when some group was short of a voter. An older leader never says so, and its silence read as "whole".

**Fix.** The leader now says "whole", and only from cluster version 3 on. Below that version, a new node surveys the members itself, as `status` does, and judges by the same rule.

**Test.** `cluster.TestServersThatAreReplacedAsSoonAsTheLastIsReadyLoseNothing` also runs at version 2.

**Cost.** Until it is ready, a new node of such a cluster asks every member about once a second.
