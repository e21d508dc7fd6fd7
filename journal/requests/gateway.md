# The gateway's part of a job

A job cost two requests, one command on the jobs' shard, a read of its parameter and a read of the best score. A prototype had shown that
one request a job and one command for many jobs would double the rate. This is how those were built, and what else was tried.

All runs here are `bench campaign` on three nodes with 12 cores. The machine was shared, at a load average of 35 to 50 on 32 cores, so
builds alternated and differences under 10% mean little.

## One type for each operation

`task` served every request, and its state was which of six fields were nil. Each operation now has a type that embeds `Request`, which
`Prepare` makes off the loop in one allocation. A step that belongs to several operations is an operation too, and takes over the slot:
catching up with the catalog, and a claim's reads. That is why a cancel during the reads needs no special case in the four ways of claiming.

The simulation's 60 seeds and the library's tests passed on the first run after the rewrite. The planted bugs in the old files were planted anew and caught.

## Reads

| Option | Verdict |
|---|---|
| One shared call for each distinct pattern of a turn | The fallback, and all that version 1 has. With 1,000 parameters it is nearly a call a job |
| Copies that leaders invalidate, or that have leases | A write would wait for a dead gateway, or an answer would depend on a clock |
| Copies, and one read of their bags' versions | Chosen. At 25,000 jobs/s a gateway made about 2,900 checks and 450 fetches a second, for parameters and best score together |

A stale copy costs a second round trip. The first rule that I wrote tried copies once a bag had given the same version twice. On paper that is the worst
case for "write, read, write, read", since the fetch after a failed check gives the second sighting. So a bag must keep its version for 100 ms.

Only a probe's answer is the oldest match at a known version. A blocking `rd` therefore probes first if its pattern matched last time, and waits otherwise.
The tables of patterns and copies are emptied when full. That costs one fetch of each pattern, and needs no list to be kept in order for every read.

A claim over HTTP is not held by its gateway, so its lease runs during the reads. They get a tenth of the shortest lease, and the HTTP
handler then completes them itself while it renews the claim.

A named request's digest covers its templates, but a released gateway ignores them. So version 1 records the digest without them, and a mismatch is tried
once more with the other digest. Otherwise a retry that crossed an upgrade would be refused while its job stayed claimed.

## The serial path

A job in a plain space had four steps in series: precheck, commit, delivery and the check of its reads. The last is now hidden behind the delivery.
The leader sends a notice at the commit, and the gateway checks the versions then. `models/copies.pml` has the rule and three ways to get it wrong. I found
one of them only while writing the code: a leader can send a notice, leave a request for a later command, and fall. So the answer says whether the notice was its own.

| Median (p99) ms in the gateway, 6,000 workers | Precheck | Commit | Delivery | Reads |
|---|---|---|---|---|
| Plain, 75,000 jobs/s | 1.2 (5.5) | 2.9 (11) | 3.0 (9.5) | 0.00 (0.7) |
| Keyed, 53,000 jobs/s, overloaded | 10 (42) | 13 (56) | none | 8 (37) |

From outside, the notice's gain was within the noise: medians of 11.1 and 8.5 ms against 10.1 and 9.7, and 2.0 ms against 2.05 for one worker. It removes a
round trip, so it should matter on a real network, where it has not been measured. A keyed space has no delivery to hide the check behind; see [shared-tuples.md](shared-tuples.md).

## The precheck stays before the commit

I looked for a way to take it off the serial path that the promises allow, and found none.

- The best score's shard must be asked at some time during the finish. Otherwise it could not let a take remove that tuple without first hearing
  from every gateway or job shard, and a take may not wait for other shards. That rules out leases, lent floors, and using the read that came with the claim.
- If it is asked beside the commit, the update must be in the log in case it wins. A loser that is logged must then never be applied, even after the score was reset.
  A leader can remember that, but one node's crash can take both shards' leaders. Logging it is the second commit that the precheck exists to save.

What is left is to send the finish whole, which needs no read. Under load that cost 96 to 99 µs a job against 88 to 93, and the median rose from 8.5 and 11.1 ms to 11.5.
Eight checks in flight in place of two gained nothing. At light load a finish with results for a third shard still goes whole. Always prechecking
was 12% faster for one worker in two pairs of runs and 0 to 11% slower in the next three, and made no difference at 3,000 jobs/s.

In a batch, only the losers before the first possible winner are left out. A winner makes its tuple the newest, so with two matches a later loser may meet another tuple.

## Merged finishes

A command is answered when all its messages have arrived. Merging a turn's finishes by shard alone would let one result shard that is down hold up
workers that do not write there, so the destinations are part of the key. And a leader keeps the next jobs of a command for as long as that waits. If one
member's worker dies, the command is withdrawn and the others are sent again. At 25,000 jobs/s a gateway's commands had about 20 finishes each in a plain space, and 5 in a keyed one.

## Reports on claims

With 6,000 loops working ahead, a slow moment made 400,000 claims older than 250 ms, and reporting them four times a second took half of both loops, which kept them old.
Reporting every claim once in a quarter of its lease would widen the window in which a worker that moved can be taken for dead. So only a gateway with
over 12,500 claims spaces its reports, to 50,000 claims a second, and never those of dead or moved workers.

## Cost

| µs a job in the gateway and its decoding, of all servers' | One request | Two requests | `Work`, 64 workers |
|---|---|---|---|
| One profile each, without a build profile | 15 of 73 | 14 of 83 | 4.6 of 25 |

Remembering the last keep-best and the last templates, and dropping a pass over each frame, took the decoding and check of a lone finish from 3.6 to 2.5 µs, in one noisy pair
of runs. Reusing the memory of reads that need no wait cut a job's allocations from 2.8 to 2.2 KB. Neither changed a batch measurably. `BenchmarkCampaign`, in which
everything is in one core's cache, now takes 2.9 µs a lone job and 2.7 in batches, the largest part being compression. So most of the 15 µs of a real node
is presumably the first touch of a request, a connection or a map entry that another core wrote last. Its profile has no peak.

One worker still needs 2.0 to 2.3 ms a job, against a target of 1.3. Its reads take 0.01 ms of that, and its two commits 0.97 and 0.90.

In the benchmark's keyed space the parameters are keyed too, so a gateway checks versions on 64 shards. Leaving them on one shard changed nothing on three nodes
(62,000 and 56,000 jobs/s against 65,000 and 61,000). On many nodes it is what keeps a gateway from talking to every leader.

## Wrong guesses

- The generated decoder applies an array's limit to the byte strings inside it, so a template over 1 KiB ended its connection. I saw that only when reading the generated code.
- I expected version checks to be the cost of a keyed space. They were slow there only because every step was.
