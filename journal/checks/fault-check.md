# The fault check

The promises had to be checked on real processes, by code that knows only what a user knows. The check was written from
the promises before a cluster could run. [docs/internals/fault-check.md](../../docs/internals/fault-check.md) is its manual.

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

The first five are in liveness. Bugs 6 and 7 are in the later sections.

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

## Sharpening it for shared reads and HTTP

Gateways were about to share reads and drop losing keep-bests, so the promises were listed again and compared with what the
check did. It lacked these:

| Gap | Now | Planted bug, and the time into the run at which it was caught |
|---|---|---|
| Reads through a fixed node were only `rdp`s of counters that are never taken | `parameters` | `read-joins-an-earlier-one`, 2 s |
| The best score was read once, after the load, and never fell | `contests`, `parameters` | `gateway-remembers-the-best`, 1 s; `finish-joins-an-earlier-read`, 16 s |
| Nothing read a finish's updates right after its answer | `contests`, `campaign` | `finish-acknowledged-before-delivery`, 1 s |
| No finish was refused while its claim still looked good to the leader | A rival's release | `results-sent-before-the-finish-commits`, 1 s |
| `wait` ran once, after the last fault | `contests` | `wait-ignores-deliveries`, 5 s |
| No request went through HTTP, and no claim was renewed | A quarter of the callers | `http-ignores-ids`, 1 s; `renewal-ignored`, 6 s |
| The bag of jobs was always nearly empty, so claims never took the path for a stocked shard | Gluts | |
| One bad disk at a time, even with five replicas | `two-disks` | The vouching of the time lost data in its first trap with two older disks (seed 1576893756); `second-older-disk-vouches`, 51 s |

**Stale reads need aim, not volume.** A gateway that lets a read join one already sent is wrong only if a write ends between
two equal reads on that gateway. So each write has such a read just before and just after it. One writer and versions that only grow
make the rule two comparisons, where Porcupine would have had to search through dozens of concurrent reads.

**A result before its commit hides behind the retry.** The library resends the finish to the next leader, where it commits with
the same result. So a rival tries to make it fail, by releasing the claim as soon as it sees the result.

**The first `contests` could not see a stale best.** Its rounds end before the best tuple is taken, so no shared read is ever in
flight across a take. This was noticed by reading the gateway's code when it landed. `parameters` now sends a finish that is sure to be
refused, takes the tuple, and sends the real one through the same gateway.

**Two rules were too lax.** Any answer in the queue for a hot tuple restarted everybody's 5 s, and adds to counters that are never taken
counted as such a queue. Now only a request that may rightly be ahead does. Half a second of overtaking is allowed, because a link
may be 400 ms slow; so a starved request shows after 5.5 s and the turns ahead of it. And power cuts were spared in every repair. They are now spared only as far as the exception in the guarantees
goes: with a disk gone for good, none of three may reboot, and one of five.

**Gluts first piled up.** Each added its stock to the last, and on three cores a run then took 40 s to wind down. They now top it up.

6. **A shard lost its leader for good while a dead node of three was replaced,** with no power cut. `replace` had never run in a storm before.
   On 96 shards (seed 3724615512), open probes stopped ending, and one node stayed `unvouched`. Restarting the saved folders with a
   build that prints its vouching showed why. A new replica starts in doubt, and this one had been made a voter before it reached its floor.
   Its process was then killed, so it had to be vouched for again, as one of four voters of which one was dead. That needs three sound
   ones, and there were two. The rule before two older disks were covered needed two. Another 15 such storms passed. A heartbeat's response now says whether a restart
   would find its sender in doubt, and such a replica is neither promoted nor handed a leadership
   (`consensus.TestALearnerIsPromotedOnlyOnceItsDoubtHasEndedOnDisk`, which fails without that).

## Extending it to priorities, delays, ranges and moves

The workloads were written from the manual, before reading the code. Adding priorities to Porcupine's model was the obvious way, but order holds only
within a shard and among free matches, and its histories last a moment. `ladders` has one owner with an exact copy instead. That knows every answer,
and its tuples live through checkpoints, copies and restarts. Races have small workloads of their own, each with one right outcome.

| Finding | What was done |
|---|---|
| A `top` whose range ends among random values read the bag five to seven times, and broke the 5 s bound. | Mended in the store; see [ranges](../storage/ranges.md). |
| On a starved machine, `held` of an open pattern never ended over HTTP. One page walked all 64 shards in turn, and each try timed out and began again. | A page now ends after half a second, with its cursor. |
| A move of 600 tuples took over 30 s with small thresholds and slow syncs. | The check was wrong. It allowed a second for each bag and priority, but a batch may be a single tuple. It now allows 250 ms a tuple. |
| A late copy of a take sets matches aside, so the next take may rightly pass them over. | A lone take out of order is logged, and a second fails. Reads stay exact. |
| With small thresholds and slow syncs, two drains took over 30 s where others take 5. The leaving node still led one shard. | Not traced. It fits the wait for a successor's indexes, which are built one piece a tick, and a piece is then 64 tuples. |
| Python's test of a job that circles between stages passed nine times in nine against a node that looks at one stage after another. | The simulation's test and `stages` both catch that node. Python's shows only that the library sends its stages. |

## Fuzzing

Each of 16 fuzzers ran for 125 s on one core, nine of them new. One failed.

7. **A scan with a bad cursor crashed its node,** for any client that may read. `FuzzCursor` found it after 115 s. A cursor holds a signature,
   whose first byte is its arity. For 255, `1+s[0]` wrapped to 0 as a byte, and the empty shape was then indexed. Fix: such a cursor is refused.

The calls between nodes are decoded by generated code, and have no fuzzer of their own.

## Failures known from other systems

Each of these has been reported for a queue or a replicated store, and was given a test.

| Failure | Test |
|---|---|
| Writes acknowledged before a sync; damage that spreads | Faults `power-all` and `damage` |
| An interrupted take loses its tuple | `wake` and named `bags` under `drop-replies` and `late-requests` |
| A retry is applied twice | Faults `drop-replies`, `late-retries` and `failovers`; `leader.TestAForgottenRequestIsRefusedButABlockedOneIsNot` |
| A job is lost between its take and its owner's record | `campaign`, with killed workers |
| A running job is redelivered, or a dead worker's is stuck | `TestLiveWorkerKeepsItsJobThroughFailovers`, `TestLostWorkersJobReturnsAndItsFinishIsRefused` |
| A job kills worker after worker | `TestJobThatKillsItsWorkersIsParked` |
| Workers reconnect and never consume again | `TestBlockedTakesOutliveBrokenConnections` |
| Mass TLS reconnection locks everyone out | `TestSixThousandClientsReturnToARestartedNode` |
| A full queue cannot drain, or a full disk prevents a restart | `TestFullSpaceDrains`; faults `nearly-full` and `full-disk` |
| An emptied member votes as its former self | Faults `empty-folder` and `replace` |
| A follower needs snapshot after snapshot | `TestDiskFollowsLiveDataAndAFarBehindReplicaCatchesUp`, `consensus.TestAFarBehindFollowerNeedsOneSnapshotUnderSteadyWrites` |
| A paused leader serves stale reads | `counters` under `thaw-alone`; duplicated messages in `sim.TestSimulation` |
| Deleted items slow a queue and fill its disk | `TestDiskFollowsLiveDataAndAFarBehindReplicaCatchesUp`, `store.TestTakeAfterManyTakesReadsOneBlock`, `consensus.TestARestartReplaysLittle` |
| Large integers, NaN or bytes change on the way | `TestExtremeValuesSurviveAPowerCut`; `testdata/vectors`, for Go and Python alike |
| Native code holds Python's lock and loses its job | Python's `test_native_code_that_holds_the_interpreter_lock_keeps_its_job` |
| A forked child harms its parent's connection | Python's `test_forked_children_get_their_own_identity_and_leave_the_parent_unharmed` |
