# The accounts of memory

**The problem.** A request that waits holds memory at its gateway and at each leader that it has asked. An open pattern on 64 shards holds about 160 KB, however many takers share it.
A refusal must lose no take that has won, and must spare 6,000 workers and 5,000 takers on a few patterns.

| What | Share of `--memory` | Past it |
|---|---|---|
| Reads, takes and updates at a gateway | 1/8, and at least 24 MiB, which holds the 16,384 of one client | Connections with over 24 KiB of them are refused. The limit of connections covers the rest. |
| Pools and probes | 1/8, or [up to 832 MiB](../bugs/376-patterns-take-turns-by-default.md) | Patterns take turns of at least 0.4 s. Past a queue of 7/8, heavy connections get no new pattern. |
| The calls of counts, tops, pages and listings | 1/16 | Further ones wait. |
| Stock tables | 1/32 | Claims of further patterns go through pools alone. |
| Groups and parked calls at leaders | Those of pools and of reads together | Costly waiters are refused, and all at a further 1/4. |
| Unused groups | 1/32 | They are dropped at the next tick. |

**Refusing safely.** A gateway cannot tell a retry from a first copy. A directed take or update is therefore refused by a logged `Close`, which gives a retry its recorded answer, and
its frame is dropped meanwhile. An open take is refused only while it has no undecided attempt, where a cancel ends it too.

**Large open patterns.** One whose copies for all its shards passed the share was at first refused with `too_large`, which lowered the limit of 1 MiB on small nodes and with many shards.
Now a gateway's calls share one copy, and so do a node's leaders (`leader/large_patterns.go`), and at most 8 MiB of copies are sent at a time. With a pattern of 1 MB and 512 shards, a node of 256 MiB
peaked at 1,119 MiB with only the leaders' sharing, at 639 with the bound on sending too, and at 209 with all three. Six such patterns at once on 64 shards peaked at 275 MiB before the last.
The gateway's account still counts three copies for each shard, so such patterns take turns.

**Options that were not taken.** These were reasoned about, not measured.

- Refusing every pattern past the share would refuse the 410th open pattern on a node of 512 MiB. Holding them back instead would leave a match untaken for ever.
- Turns with no bound on the queue keep memory, but the time to find a match then grows without limit.
- Having a full leader answer a `Reserve` without keeping it needs a new command. A plain refusal is understood by the gateways of 0.2 too.

**A wrong guess.** At first a pattern with 5,000 takers queued behind a flood of lone ones, for three seconds. It now goes to the front when its second taker or first worker comes.

## One account

**The problem.** The shares of a default node add up to nearly twice `--memory`, and some memory is in none: entries that wait to be applied, decoders, the store's buffers.

| Option | Why or why not |
|---|---|
| One counter that every use charges | Bug 473 was memory that nobody thought to count. The two halves and the sockets would also contend for it. Not built. |
| Shares that add up to the whole | A node would have room for a third of the patterns or claims, with most of its memory unused. Not built. |
| **The live heap is the account** | Chosen (`gateway/memory.go`, `server/heap.go`). After each collection, every share of the gateway may grow only by what is free below 80% of Go's limit. |

A share never falls below that of the smallest node, so a node of 128 MiB behaves as before, and a full store cannot shut clients out.
The leaders' shares do not follow the account. Their waiters shrink with the gateways' shares, but claims do not, and refusing those sooner would stop campaigns.
Only a unit test shows the shares shrinking. No run has filled several of them at once on a real node.

## The claims of a large fleet

Three default nodes on machines of 16 GiB seemed to saturate at 550,000 slots, and refused 3,000 requests a second. But their claims had stopped at about 600,000, which at 570 bytes each is the share of a node of 2 GiB.
Past it, a finish gets no next job, and its slot claims alone, is refused through the log, and tries again.

- The default is now a third of the machine, up to 6 GiB. By the same sizes, that holds 1.5 million claims on such a machine.
- No job is granted ahead once 7/8 of the share is used. With 40,000 slots on nodes of 128 MiB, that took the idle time from 6.8% to 4.3%, for a quarter more settles.
  With 50,000 on 224 MiB, which is just enough, it went from 0.001% to 0.006%. These are single runs of `bench fleet`.

Smaller claims would be better still. Most runs hold one or two, so the 192 bytes of a run count nearly in full.
