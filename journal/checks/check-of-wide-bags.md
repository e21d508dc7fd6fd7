# An independent check of wide bags and the new worker loop

Since 3ec6cbbd, main had gained wide bags, column blocks, a batching loop with merged settles, spared claims, kept parameters and notices of preemption. This check was made by someone who wrote none of them.
It found no loss and no wrong answer. It found one stall, [bug 641](../open/641-wide-updates-stall.md), and two sentences of the manual that say too much.
Every run had eight cores of a machine that others were using.

## What is promised

| Promise | Checked by |
|---|---|
| The five main promises, also while a bag gains or loses shards | The second checker, in plain, keyed and wide spaces |
| A job counts once, and a finish's results and updates are all stored | The recorder: 22 results for each job, a count, a sum of the jobs' numbers, and a keep-best |
| A tuple comes back as it was written | The recorder: every bit of every result, with constant, regular, random and extreme columns |
| A claim's reads see all that was written before the job, and are at most 2 s old when it starts | The recorder: four parameters of up to 400 KB, of which one changes every 0.4 s |
| `wait` is never early | The recorder: jobs make further jobs, and the counter is read after each `wait` |
| No probe says a false "none" | The recorder: no later take finds a result that was stored before the probe. For jobs it only bounds how many are left. |
| A cut link costs no work while other jobs wait, its jobs are back within five minutes, and a campaign ends no later | Runs 4, 5 and 7 |
| A worker with notice ends without an error, and loses no result | The recorder, with `WithGrace` |
| A modest bag stays narrow, and an urgent job in a wide one starts within a second | Runs 8 and 4 |
| A take finds a match while the bag's home is down | `home-down.sh` |
| Release 0.3 keeps working, upgrades under load, and a backup holds one instant | Runs 2, 9 and 10, `old-program.sh`, and the second checker on the libraries of 0.3 |

### What got weaker

| Change | Was it asked for? |
|---|---|
| A silent worker's jobs may stay away for five minutes, where they came back after 20 s. | Yes, with the exceptions that were planned. |
| Finishes wait for company for up to 0.9 s, and unstarted jobs are held for longer. | Yes: the plan asks for waits that follow from job lengths and round trips. |
| A large or busy bag gives up its one order, and a count of one instant. | Yes, above the planned limits. |
| A take of a wide bag has the two exceptions of an open take. | Yes. The first is stretched a little: a take that was sent before its node knew that the bag is wide counts as in flight at the home. |
| An update of a wide bag is slower, and may need all its shards. | Yes. The plan does not mention that later finishes with effects on the same home wait with it, which reaches other bags. |
| A probe without a match, a `count`, a `top` and a `wait` need all the bag's shards. | Not in words, but the fifth promise requires it. |
| A blocked `rd` of a directed pattern may miss a tuple that is taken again at once. | Not mentioned. It breaks none of the five promises, but a program can meet it only at scale. |
| Putting back a take that nobody received may need the home. | Not mentioned. It delays a tuple, and loses none. |

Two promises got stronger: the exception to six leases is gone, and so is the known issue about a move beside a dead replica.

## The second checker

All runs had `-strict`.

| Commit | Run | Requests | Verdict | Longest stall with a majority |
|---|---|--:|---|--:|
| 09064262 | `-short` | 676,621 | **Failed:** 23 stalls, and one forgery of order was missed | 7.78 s |
| 86885658 | Five nodes, 16 shards, seed 2, twelve other faults | 674,185 | Passed | 2.36 s |
| 86885658 | The Go and Python libraries of 0.3; three nodes, seed 3, plain and wide spaces, twelve workloads, eight faults | 276,731 | **Failed:** five unknown outcomes | 1.57 s |
| 2fbdb331 | The first cluster of `-short`, with the checker of 09064262, after the change for bug 641 | 228,773 | **Failed:** no violation, but three forgeries were missed | 3.23 s |
| 2580b313 | `-short` | 648,899 | **Failed:** no violation, but one forgery was missed | 3.17 s |

**The stalls** all came after `rollback-trap`, on three nodes of 64 shards, and all in wide spaces. Twenty were updates or finishes with updates, which ended in two bursts 2.5 s apart. That is bug 641.
The later runs do not show that it is gone: the machine's load average was over 50 in the first run, and under 30 in those.

**The unknown outcomes** were `out`s that began up to half a second after a space had been dropped or emptied, during a fault. The manual now promises `no_space` for those. Release 0.3 did not, and its library does not get it. The answer is on the safe side.

**The missed forgeries** were two of order, and in the last two runs one that shifts a backup's start by 5 s. A forgery is tried on a few events, and may be legal on all of them. The checker has since stopped forging order in wide spaces, which do not promise it. The one of the backup is still open, and makes `-strict` fail. It is legal if a backup finds its instant over 5 s after its start, and those runs finished only two to five backups on each cluster. In the one record that was kept, its three backups took 7, 20 and 26 s, against about a second in runs 2 and 9. So I guess that they wait that long for a quiet instant while spaces and widths keep changing.

[This patch](check-of-wide-bags-old-library.patch) lets the checker build against the library of 0.3. Its bags had tuples in at most two parts, for the reason under [What a wide bag does not spread](#what-a-wide-bag-does-not-spread).

## The recorder

[The patch](check-of-wide-bags.patch) has it. It uses the public Go library, the default space, 64 shards and real thresholds. Each node has `--memory 2GiB`. Its 8 to 12 machines are processes of 16 to 192 slots, at three sites.
Nodes are killed, frozen, isolated and cut off, or all killed at once. Machines are killed, given notice and cut off, also while a node is down. Three collectors drain the results, one of them with named takes that time out.
"Switching" gives the jobs, results, counter, best score or parameters another width every 1.5 s.

| Run | Commit | What was special | Jobs | Verdict |
|--:|---|---|--:|---|
| 1 | 09064262 | Widened by size, at 14,000 jobs/s | 1,900,000 | Passed |
| 2 | 09064262 | Upgraded from 0.3 under load, with two thirds of the machines on its library; then widening, a backup, switching and a restore | 650,000 | Passed |
| 3 | 09064262 | Five nodes, switching, and a campaign's end every few seconds | 950,000 | **Failed:** one `SetBag` ended as unknown |
| 4 | 86885658 | Cuts of 45 and 80 s, during which each node was killed in turn, or the bags switched | 1,506,000 | Passed. No run was discarded, and 60 urgent jobs were each stored within 0.6 s. |
| 5 | 86885658 | Cuts of 45 s at a campaign's end, a wiped disk, and two nodes that joined | 630,000 | Passed. The campaigns ended 22 s after each cut began. |
| 6 | 86885658 | Widened by rate, at up to 88,000 jobs/s | 4,800,000 | Passed. Some requests waited 3.2 s when a node vanished. |
| 7 | 86885658 | A cut of 270 s | 294,000 | Passed. The jobs came back after 240 s. |
| 8 | 86885658 | Under 1,000 jobs/s | 56,000 | Passed, and both bags stayed narrow. |
| 9 | 2fbdb331 | Switching under heavy load, with joined updates, a backup and a restore | 1,500,000 | Passed |
| 10 | 2fbdb331 | An upgrade again, then widening and switching | 562,000 | Passed |

No job started with a parameter that had been replaced more than 1.6 s before.

In run 3, the call began while one node of five was isolated, and ended after 5 s with "a majority of the nodes that keep the catalog cannot be reached". Its client was most likely on that node.
Every change of the catalog has that deadline, and the answer is true and safe to repeat. The library does not try another node, although its context has no end. All other checks of that run held.

The recorder catches a collector that drops a batch, one that counts a batch twice, and one that says "none" without asking. My first forgery of "none" was not caught, since it still took the results and so left none to find. I rewrote it.

`old-program.sh` ran `load`, `work` with `--keep-max` and `--add` over mixed ints and floats, `wait`, `top` and `export --drain` of release 0.3, alone and beside the new `work`, on wide bags with a node killed. Every total was exact.

## What a wide bag does not spread

`home-down.sh` first wrote 200 tuples with `shardline out` to a bag that was set `--wide`, and killed two replicas of its home. Every take timed out, and I took that for a broken promise. It was not: all 200 lay on the home. So did 200 with names.
A client's first `out`, a named one under 4 KiB, and every unnamed one of a 0.3 library go to the home, and wait while it is down. [Concepts](../../docs/reference/concepts.md#wide-bags) says only that new tuples spread.

With tuples from `load`, both programs could take, read and claim through each of three nodes that I tried, although the home and the catalog had no leader. One of those nodes had just restarted.

## Not checked

Full or damaged disks, power cuts, clocks, slow links and `recover`. The recorder has no TLS, no Python, no frozen workers and no killed collectors. `--grace`, `--stop-after` and SIGUSR1 of `shardline work` were not run, but only Go's `WithGrace`.
