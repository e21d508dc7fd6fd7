# Losing a zone

The target: when one of three zones, 2 ms apart, is lost at peak, the campaign reaches 85% of what the rest can do within 5 s, and keeps that while they rebuild.
That a peer's distance is no sickness was [settled earlier](slow-networks.md).

## The benchmark

`bench/zones` starts nine nodes with two cores each, and puts a relay with a round trip of 2 ms before each. It runs `bench campaign --form work` flat out with 1,024 workers, and freezes three nodes after 15 s.
What the rest can do is their rate once they have rebuilt. Rebuilding starts after 12 s, and not the usual minute. With `TMPDIR=/dev/shm`, the nodes do not compete for one disk.

```sh
TMPDIR=/dev/shm taskset -c 18-31 go run ./bench/zones -rebuild-after 12s -duration 80s -stored-mib 3000 -- --workers 1024 --jobs 2000000
```

Each row is one run on a quiet machine of 32 cores. Every job was verified.

| Copies | Data in | Jobs/s once rebuilt | 5 to 10 s after the loss | While rebuilding | Its worst 5 s | Rebuilding took |
|---|---|--:|--:|--:|--:|--:|
| Unpaced | Memory | 638,000 | 92% | **55%** | 11% | 24 s |
| Paced | Memory | Not reached | 91% | 86% | 59% | Over 48 s |
| Paced | Memory | Not reached | 114% | 103% | 76% | Over 49 s |
| Paced, with 1,000 MiB stored | One disk | 491,000 | 118% | 107% | 51% | 81 s |

The second and third runs ended before their rebuilding did, so they are compared with the first. An earlier unpaced run on one disk fell from about 450,000 jobs/s to under 110,000 for 14 s.

**The target is met on average, and missed in the worst 5 s.** These runs cannot say by how much. The campaign keeps only a million jobs in stock, which last under 2 s, so its rate swings by half even in calm.
In the third run the bag probably ran dry while the loader left its frozen node: the third and fourth seconds after the loss had 126,000 and 3,000 jobs. On three cores, two of four runs with a small stock had such a dip, and none of four with a large one.

## The pace

Each node sent four snapshots at once, as fast as they were taken. Now a busy node sends one rebuild at a time, one chunk at a time, and rests three times as long as the chunk took (`consensus/pacing.go`).

| Option | Outcome |
|---|---|
| A fixed rate | Not built. What is a tenth of one disk is all of another. |
| A share of the bytes that the node logs | Not built. It bounds the harm on any hardware, but would take hours on a node with room to spare. |
| Raise the rate until the log's syncs slow down | Not built. Under a saturating load, syncs vary too much to give a baseline. |
| **Rest in proportion to a chunk's round trip and one sync** | Chosen. It slows down by itself, whichever of processors, network and disk is short. Only the factor 3 was tried. |

At first only the replacement of an unreachable voter was paced. [Joins now are too](joins.md#the-dip-traced), and a rebuild's pace is never under 16 MiB/s. A voter's snapshot may bring a majority, and is not paced.

**The cost** is that shards have two copies for longer, two to three times at the least. A node that logs under 2 MiB a second is not paced.

A snapshot is useless once the log that follows it has been released, so a paced one goes at full speed when it has used a quarter of the log's reach. My first version watched only the limit in bytes.
A test then needed two snapshots, because the limit of two million entries gives no warning until it trims.

## After the work on joins

A rebuild shared two causes with [a join's dip](joins.md#the-dip-traced): a checkpoint of all shards for each learner, and the compactions that those brought on. With both mended, one run kept 61% in its worst 5 s.
Its copies had waited their turn for up to 20 s, and then began from an old checkpoint. In a local run, the log that followed tripled a receiver's writes for a second. A paced copy now starts from a fresh checkpoint.

**The target is still missed, and these runs show no gain.** They are of f4b807be on 32 cores, and were verified. The host was contended in the first and third.

```sh
TMPDIR=/dev/shm taskset -c 18-31 go run ./bench/zones -rebuild-after 10s -stored-mib 0 -duration 62s -- --workers 1024 --collectors 48 --jobs 80000000
```

| Jobs/s once rebuilt | 5 to 10 s after the loss | While rebuilding | The worst 5 s | Rebuilding took | Longest wait |
|--:|--:|--:|--:|--:|--:|
| 1,270,000 | 79% | 56% | 26% | 22 s | 3.2 s |
| 1,360,000 | 99% | 73% | 57% | 24 s | 3.1 s |
| 1,210,000 | 109% | 81% | 74% | 19 s | 3.1 s |

The earlier run with this stock kept 92% while rebuilding, but had not finished after 69 s. It had 8 collectors and under half the rate, so the two do not compare well.
Still, the least pace has probably traded some rate for a rebuild three times as short. The load generator may limit the rate once rebuilt, which would flatter every share.
In a local profile of a rebuild, reading snapshots was 11% of a node's time, and compactions still ran. The deep dip of the first run was not traced.

On 24 real servers that lost a zone of eight, a million slots lost 0.12% of their time for 20 s, but some had no job for 9.4 s. A client tried the dead addresses in turn, and waited longer for each.
After one dial has timed out, it now races the other ports 150 ms apart (`session/connect.go`). The worst order takes under 3 s in a test. Frozen processes accept connections, so a zone of many frozen nodes is still tried one by one.

## What is left

- One run with a stock that cannot run dry (`-stored-mib 0 -duration 110s -- --workers 1024 --jobs 80000000`) ended 69 s into its rebuilding, on a contended host. Between the loss and the rebuilding it did 546,000 jobs/s, and 76% of that in its worst 5 s.
  While rebuilding it kept 92%, and **49% in the worst 5 s.** So a dry bag does not explain the miss. The swings were not profiled. Real machines and release 0.3 were not measured.
- A shard that takes over about a minute at this pace finishes unpaced, though alone. Keeping the log longer for it would mend that.
- Leaders are placed without regard to zones.
