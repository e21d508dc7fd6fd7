# A drop or empty that did nothing

The problem: both commands look the name up and then act on the ID, so that a resend cannot hit a later space. An ID that was already retired
counted as done. That was wrong when the lookup came from a cut-off node's cache, and when an empty gave the space a new ID under a drop.

## The lookup

| Option | Verdict |
|---|---|
| Never answer from the cache | No client could start while the catalog is down. |
| A second, strict lookup for these commands | Released libraries would not use it. |
| Have a shard confirm the cached ID | Chosen. The catalog retires an ID only after every shard has dropped it, so one shard's confirmed read proves it current. |

## The race

| Option | Verdict |
|---|---|
| The client looks again, and drops whatever has the name | It cannot tell an emptied space from a new one, and would delete the new one. |
| A field in the catalog's spaces | Released replicas would skip it, and the released libraries send no name to find it by. |
| A setting with the space's earlier IDs, written in the same entry as the empty | Chosen. Every release applies it alike. |

The setting keeps the first ID and the latest 31. A drop that carries the name is found however far behind it is, and one from a released library within 31 empties.

## Late copies

A node repeats its request to the catalog every 200 ms, also through a neighbour. With its direct link slowed by 4 s, the first copies arrived after
the command had ended: a dropped space was made again, and a revoked token became valid.

| Option | Verdict |
|---|---|
| Drop a copy whose sender's catalog is older than the last change to that name | Built first. The simulation then found a client that had sent its create to two nodes, of which the first caught up and ran it after the drop. |
| Compare the request's stamp with the time of the drop | An answer would depend on a clock. |
| Keep the IDs of the latest requests in the catalog | Chosen. It covers both cases, and outlasts a change of leader. It needs version 2. |

## The other caches

| Answer | Finding |
|---|---|
| Lists of spaces, settings and tokens; a backup's catalog | Already read through the catalog's leader. |
| An unknown token | Was refused as wrong when the node could not catch up. Now `unavailable`, so the client tries another node. |
| A revoked token on a cut-off node | Still accepted. Refusing would stop all clients whenever the catalog is down. |
| A large cluster's status | Is kept for up to a second. It is now dropped when the catalog changes, and no command decides from it that a node may go. |
| The Go session's IDs | A drop forgot the ID and then read the cache, which another call could refill in between. It now skips the cache. |
| Python's IDs | A call that joined an earlier lookup took its answer as fresh, and could get `no_space` for a space that existed. |
