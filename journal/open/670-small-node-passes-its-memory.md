# 670. A small node passes its memory on a busy machine

- **Found by** `server.TestLargeWritesOverHTTPKeepASmallNodeNearItsMemory`, while the other packages' tests ran. A node with `--memory 128MiB` peaked at 174 MiB, where bug 473's case allows 160. It usually peaks at 129 to 136.
- **Cause.** The memory is live. Each stage of a large write has a bound of its own, and a node that is short of processors fills many of them at once.
- **The test** keeps its bound and its load. It passed or failed by luck, so `make test` now allows the README's 192 MiB, and the case runs it with 160 beside busy loops. That case fails.

## The trace

Three runs had ten busy loops on five cores, and each node saved a profile whenever its live heap reached a new high. The nine nodes peaked at 144 to 159 MiB. Their live heaps reached 93 to 112 MiB, where Go's usual limit is 80.
A live heap includes what was allocated during its collection, which was not measured apart. These are the profiles of the two largest, in MiB.

| Allocated by | What it holds, by reading | One node | Another |
|---|---|--:|--:|
| `env.NewMessage` | Messages for peers, with a bound of 16 MiB for each | Under 1 | 23 |
| `packed.fillRows` | The store's blocks | 23 | 15 |
| `mergeBytes` | Copies of Raft's entries | 4 | 15 |
| `manual.New` | Pebble's cache and tables in memory | 14 | 15 |
| `inbound.readHeader` | Messages from peers | 11 | 11 |
| `slices.Grow` | Not followed to its callers | 17 | 11 |

The pace for a crowded heap (`server/large.go`) allows 16 MiB/s for each gateway, which is more than these nodes took in. So it does little where it is needed.

## What is left

No fix has been tried. A crowded node could let in one large frame at a time, in place of a rate. The queues for peers, the entries' cache and the store's unsaved blocks should also shrink with the [one account](../memory-accounts.md#one-account), as the gateway's shares do.
A follower's memory is filled by other nodes' gateways, so it must be able to tell them that it is crowded.
