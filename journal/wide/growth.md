# A job that costs the same on any cluster

On 24 servers every gateway talked to every leader, so batches vanished, and connected workers never used an added server.

## Where the far traffic came from

These causes were found by reading the code, and checked by counts on one machine. They were not measured one by one.

| Cause | Remedy |
|---|---|
| One claim in 256 toured all shards. A shard's word lasts 100 ms, so after any longer job the gateway knew nothing of it, and let the worker stay. Workers drifted to far shards for good. | An old word is enough to bring a worker home. A gateway starts at most two tours a second. |
| A node that leads fewer shards than its share must claim elsewhere, and did so on all far shards in turn. | It keeps to one favourite, where the claims share commands and packets. |
| Each gateway's collectors went round all shards, so they competed for ever smaller batches. | Near shards get every other turn. A far one that yields under a quarter of a near one rests for a second (`gateway/collect.go`). |
| A collector's `inp` that waited one tick started a probe of 64 shards, which the next result made useless. | No probe starts while matches keep coming. |
| A `wait` asked 64 shards each time that it looked. | It asks the shard that last had work, and widens from there. |
| A pool with no taker for a second closed, and the next taker asked every shard again. | It lingers 20 ms longer for each shard. |
| The benchmark's loader counted every shard and wrote a job or two to each, 20 times a second. | It waits until a batch is missing. **This changes the load, not the product.** |
| `bench --keyed` also gives the parameters a key, so each job reads from a random shard. | None in the product. The manual says to leave shared parameters without a key. |

Rejected on paper: "collect only from near shards while they yield". With fewer collectors than servers, the other shards would fill for ever.
Comparing yields tells the two cases apart without any message. Also rejected: shares of workers in proportion to the shards that a node leads. No job would be far,
but of 24 nodes with 64 shards, some would carry half as much again as others.

Twelve nodes with 1,024 shards on one busy machine, 2,000 workers with jobs of 470 ms, 24 collectors, parameters without a key, 5 s, one run each:

| Build | Commands a second | MB/s between nodes | Takers woken a second | Jobs/s until the last result is collected |
|---|--:|--:|--:|--:|
| Before (6f40bb2) | 8,925 | 27.7 | 1,521 | 1,426 |
| The gateway's remedies (c54a40e) | 8,984 | 16.7 | 588 | 2,668 |
| The loader's too (84ac694) | 6,983 | 13.6 | 876 | 2,776 |

Workers did about 4,200 jobs/s in each. The last column includes the longest job's tail, and in the first row about 7 s by which the collectors were behind. The later builds
also hold other changes of that hour. Another run of the last row had a median wait of 195 ms, with the machine's load average at 73.

Sixty-four shards, with 200 workers, jobs of 200 ms and two collectors for each node. The nodes shared 12 cores with other work, at a load average of 70 to 110.

| Nodes | Build | Jobs/s | Commands a second | MB/s between nodes | Cores | p99 of the wait, ms |
|--:|---|--:|---|---|---|---|
| 3 | Before (a23f522) | 2,900 | 4,285 | 7.2 | 2.3 | 19 |
| 3 | After (8cc016a) | 2,900 | 3,207 | 5.7 | 1.9 | 45 |
| 24 | Before | 21,400 | 13,644, 14,985, 14,229 | 47.5, 47.7, 48.0 | 10.3, 10.4, 10.5 | 70, 68, 88 |
| 24 | After | 19,600 to 21,400 | 13,386, 12,056, 13,210 | 35.5, 35.6, 35.3 | 8.6, 9.2, 10.2 | 162, 74, 68 |

So a job sends about 1.7 kB between nodes on 24 and 2.0 kB on three, where it sent 2.2 and 2.5. Part of that is the loader's change. **No gain in latency was shown:** the 24 nodes filled their cores
both ways, and the tails follow the machine's other load. Flat out through `Work`, three nodes did 169,000 jobs/s before and 173,000 after, in one run each. With two collectors for 24 nodes, the last
result was collected 0.16 s after the end.

The runs on separate machines, and on a thousand nodes, are in [real-machines.md](../speed/real-machines.md#after-working-ahead-and-reads-in-the-claim).

## Moving clients

| Option | Verdict |
|---|---|
| Each client hashes its host name over the addresses | No message, but 24 machines on 24 servers leave a third of the servers empty, and one load process piles on one server. |
| Gateways compare loads by gossip | They cannot see where the rest of a machine is, so they would chase each other. |
| **The catalog's leader plans from each node's count by machine** | Chosen. The counts ride on the reports that it gets anyway, and the plan is a pure function. |

- My first rule moved clients whenever the plan differed by an eighth of a share. With machines larger than a share it never came to rest, since each plan split
  them differently. A plan is now carried out only if it evens the totals or gathers the machines.
- A client first greets the advised node on a second connection. That costs a handshake, but a firewall or a tunnel then costs no request any time. Keeping that
  connection was rejected: claims won on the old one meanwhile would be missing from its greeting.
- Single handovers left some of 32 or 60 nodes leading three shards and others one or none, so leaderships now also pass along chains.

On one machine, nine nodes were added to three under 2,400 workers. After 6 s each had 198 to 201 clients and led five or six shards. The slowest request took 135 ms.

## A restore at two voters

Raft changes one voter at a time, so a restored group passes through two, and losing the second's folder then stops it. The sole voter now waits until two learners have caught up, and takes the second
vote back if the third falls away in between. A folder that is lost within the few ticks between the two promotions still stops the restore, which must then be run again. Only joint consensus would close that.

Letting the first voter begin again by itself looks safe, since a restored group serves nobody before it has three voters. But the first voter cannot know that it has not. It may have committed the second
promotion, told the others and crashed before saving that, and those two may then have served clients. Starting again would need the third node's word, a rule for a disk in doubt and a model
that checks both. That was not built: a mistake there loses data, while the present gap costs a second run of the restore.
