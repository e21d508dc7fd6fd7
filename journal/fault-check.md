# The fault check

The promises had to be checked on real processes, by code that knows only what a user knows. The check was written from
the promises before a cluster could run. [docs/testing.md](../docs/testing.md) is its manual.

## Decisions

**Power cuts without privileges.** Killing a process keeps the page cache, so it tests no sync. A FUSE or device-mapper
disk needs privileges that users' machines lack. An in-memory disk dies with its process, so a kill and a power cut
would be the same fault. So the node's file system is wrapped: writes go to real files, and what they replace goes to an
undo folder until a sync. That folder outlives the process, so data that one process wrote, and the next one read but
never synced, is still lost to a later cut. Only this design was built.

**Exact accounts.** An unnamed take with an unknown outcome may have eaten a tuple, and an allowance for those would hide
real losses. So the long workloads either wait for ever or use names that they retry to the end. Time-outs are checked
apart, in rounds with a pattern of their own, where the allowance is one tuple in that round.

**A false "none" in constant memory.** Each probe names the newest acknowledged tuple as its witness. If that tuple is
later taken by a request first sent after the probe ended, the "none" was false.

**Liveness during a fault.** The 5 s run from the last fault or repair, and stop only while no majority is reachable.
Checking only after healing would have missed bugs 1, 2, 4 and 5.

## Bugs found

All five are in liveness. No run has shown a wrong answer.

1. **A finish hung for as long as a partial partition lasted.** On three nodes with one link cut, 35 requests had no
   answer for 5 s, although every shard had a majority. Outbox parcels went only from leader to leader, and sending the
   client to another node cannot help with that. Fix: a silent stream is relayed through another replica.
   `TestFinishCrossesAPartialPartition`.
2. **A client waited over 5 s to leave a frozen node.** Found by reading the watchdog after a 3.7 s stall in a run that
   passed. Its patience doubled with each silent node, up to 10 s, and a busy connection sent no ping that would lower
   it. Fix: a prompt reply brings it down to a second. `TestClientLeavesOneFrozenNodeAfterAnother`.
3. **An open `inp` waited behind every blocked taker.** With 4,000 takers it took 5 s with no fault, and 16 s with
   failovers. Its probe kept seeing tuples reserved for others, so it could not say "none", and it stood last in the queue
   for offers. The run with failovers passed, because each new fault restarts the bound; the record of requests showed
   it. Fix: a probe that sees a match goes to the front. The longest stall of that run fell from 5,167 ms to 491 ms.
4. **An open probe never ended over slow links.** The fix for bug 1 brought this in. With one-way delays of 200 and
   400 ms, the round trip outlasted the 300 ms after which a stream changes its route. Batches on the new route overtook
   those on the old, the leader saw a gap and dropped the stream's watches, and it all began again.
   Fix: a route changes only when an echo shows a quicker one. `TestEveryNodeServesOverSlowLinks`.
5. **A finish still hung if its leader could see no replica of the results' shard.** One of five nodes was cut off from
   three, and kept its own shards through the fourth. Relays were drawn only from the target's replicas, and only those
   were asked who leads. Widening the first alone did not help; widening both did. Fix: relay
   through a neighbour.
   `TestFinishReachesAShardWhoseReplicasAreAllOutOfSight`.

## Runs

On one 32-core machine that other work kept at a load average of 50 to 130.

| Run | Faults | Checked | Longest stall |
|---|---:|---|---:|
| Everything, 5 nodes, 15 minutes, before bugs 4 and 5 were met | 151 | 3.25 million requests, 684,851 jobs, 9,690 histories | 3.7 s |
| Everything but `partial`, 5 nodes, 9 minutes, after the fix of bug 4 | 117 | 1.95 million requests, 405,530 jobs, 5,610 histories | 2.5 s |
| 4,000 open takers over 64 shards, 3 minutes of failovers | 35 | 631,423 requests, 208,501 tuples taken | 2.2 s |
| `--addr` over TLS at 4,000 jobs/s, 70 s, one node frozen for 8 s | 1 | 797,458 requests, 282,408 jobs | 2.1 s |

All 13 planted bugs were caught, twelve of them within 17 s.

## What was wrong with the check

- **It missed a planted probe that skips round two,** for two minutes under random delays. The watches of round one stay,
  so a match is missed only if word of it is slower than a later shard's answer, and delaying every link also slowed the
  tuple that has to hop meanwhile. `slow-links` delays two links and leaves the rest fast. It caught that bug in 65 s, and
  later found bug 4.
- **One history in about 3,500 timed out in Porcupine.** The model let every open claim abandon an attempt, as the first
  design allowed. The guarantees do not, so the model lost that freedom, and its states got a hash.
- **The first "acknowledge before sync" proved nothing.** It synced in the background, so a power cut left several torn
  batches, and the nodes rightly took that for damage. The bug now marks a batch durable when its write starts.
- **It asked for more than is promised, three times.** An out over several shards may end as unknown on a full disk. A
  replica that reboots while another has lost its disk waits for the operator. And a request in the queue for a hot tuple
  has no free match, so it is owed an answer only if the tuple stops changing hands: with syncs of 400 ms on the leader,
  each cycle took 1.6 s and more, and the last in the queue waited 5 s.
- **Two runs failed on liveness while the machine's load average was over 400.** One was that queue, and one bug 3.
- **The short form failed once on liveness,** pinned to two cores that a benchmark was using too; plain outs took up to a
  second for the rest of that run. Its two clusters side by side used 2.8 cores, so below four cores they now take turns,
  at the same rates and bounds.
