# Unpacking a batch while it waits for its commit

**Problem.** Through `Work` in a keyed space, every node's back half was 94% busy while the cluster used 9.6 of 12 cores. With three replicas on
three nodes each loop applies every job, so more cores gave little.

Shares are from profiles of three nodes on 64 shards, 5 s each, at about 680,000 jobs/s. They are seconds of the loops' 15.

| The loops | Before | After |
|---|--:|--:|
| Decompressing results | 2.1 | Under 0.3 |
| Measuring tuples and copying them into blocks | 2.6 | 0.7, mostly the loader's small outs |
| The rest of applying: claims, takes, decoding | 4.0 | 4.3 |
| Raft, packets and serving calls | 5.4 | 4.9 |
| **In all** | **14.1** | **10.2** |
| Other cores, unpacking | | 4.9 |

## Options

| Option | What it takes off the loop | Outcome |
|---|--:|---|
| Apply the followers' shards on other cores, while the loop applies those that it leads | 5.1 s at most | Not built. The store's accounts, cache, eviction and reads would all need locks, and the simulation could not interleave them. A plain bag is one shard, and gains nothing. |
| Keep results compressed until they are read | 3.2 s | Not built. The leader still opens them, and a take that ends inside a batch makes the followers do so too. |
| Unpack once an entry is committed, as cold blocks are fetched | 4.7 s | Not built. It adds a turn to each commit, and a group would apply one entry a turn. |
| **Unpack as the entry enters the log** | 3.9 s, measured | Chosen |

The time between entering the log and the commit is a sync and a round trip, in which nothing was done with the entry. The work depends on the entry's
bytes alone, so it shares nothing with the loop but a list of spare buffers. It serves leaders and followers, and plain spaces too.

Two choices keep it out of every promise. Blocks are looked up by the bytes that they were made from, so a replaced entry, a repeated request or a
cut parcel just finds nothing. And the loop never waits: if the blocks are late, it stores the tuples as before. The simulation runs both cases.

## What I got wrong

- [batches.md](batches.md) had rejected decompressing on another core, because the copy into the store would then miss the cache. The copy can move too.
- I expected the rate to follow the loop. On 12 cores it hardly did: a job costs as much processor as before, and those cores were nearly full.
  [large-servers.md](large-servers.md) has the rates.
- A batch's last few tuples first opened a whole block, which the next batch sealed. Batches of 17 KiB would have taken twice their size. That block is now cut to fit.
