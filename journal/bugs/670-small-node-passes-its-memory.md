# 670. A small node passes its memory on a busy machine

- **Found by** `server.TestLargeWritesOverHTTPKeepASmallNodeNearItsMemory`, while the other packages' tests ran. A node with `--memory 128MiB` peaked at 174 MiB, where bug 473's case allows 160. It usually peaks at 129 to 136.
- **Cause.** The memory is live. Each stage of a large write has a bound of its own, and a node that is short of processors fills many of them at once.
- **Fix.** A crowded node halves its buffers, large writes wait while Go is past its limit, and that limit rises slowly.
- **The test** has its bound of 160 MiB again. To provoke the bug, run it beside two busy loops for each core.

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

## The fixes

Each row adds to the one before. The test ran beside two busy loops for each core, mostly on four cores of a busy machine. The first two rows had a profiler in each node.

| Build | Nodes | Peaks, MiB | Mean |
|---|--:|---|--:|
| Before | 12 | 139 to 158 | 147 |
| While the heap is crowded, the queues for peers, the entries' cache, the unsaved blocks and Pebble's cache are halved (`server/heap.go`) | 9 | 126 to 163 | 139 |
| Past Go's limit, large frames, large messages and writes of tables wait up to 0.1 s (`server/garbage.go`) | 30 | 116 to 156 | 138 |
| Go's limit rises by at most a sixteenth of `--memory` a second | 36 | 114 to 154 | 131 |

A run took 12 to 22 s with each of them.

**The memory was not only live,** as I had thought. The peak of 163 came with a live heap of 73 MiB: one slow collection let 38 MiB more in. Go stops making its allocators help once collecting takes half of the processors.
A write is copied about twelve times, and Pebble's writers of tables alone made a third of all garbage, in bursts.
Waiting for the collector then gained little by itself, since the limit followed each swollen live heap upwards at once.

Only what is at least 1/256 of `--memory` waits, so nothing does on a node of 2 GiB. There a queue of waiting messages could hold up a peer's heartbeats.

The remaining peaks are three writes of 4 MB at their worst stages together, with a follower that catches up. Fewer copies in the HTTP path, or a follower that tells other gateways that it is crowded, would lower them. Neither was tried.
Taking the program's 48 MiB off the core's memory would have lowered a small node's documented limits, and was not tried either.
