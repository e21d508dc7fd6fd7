# 171. Five replicas of 64 shards break the bound of 5 s

Its case needs an idle machine. At first it failed there after 17 s, when a `wait` on two stages got no answer.
With all the changes below, at 8d5eab39, its one run failed after 183 s: a `top` of a capped wide bag had been owed for 11 s, and 425 answers were owed. [Its causes](#the-top-of-a-capped-bag) are mended.
**The case still fails.** Its last run, on 16 cores of a busy machine, ended after 57 s: an open `move` by a range took 8.3 s to find no match while four nodes were drained. That was not traced, and no run has had an idle machine since.

[The checks of 0.6](../checks/long-fault-checks-of-0.6.md) have the latest runs.

## The early failure

It came from the admission windows, which the case keeps at 2 to 16 calls. They were not widened. A trace of every call that was held for long found three causes.

| Cause | Fix |
|---|---|
| A collector's take was charged for all that it asked for, which is up to 1,025 calls. Collectors ask again and again, so plain calls stayed at their floor of two. | It costs one. Its leader paces large takes by what they find. |
| A count, top or page had its turn at the gateway, and then waited for another at each of 64 shards. The library's `wait` ends with a count of each stage. | They pass the windows, as probes do. |
| A `wait` made three probes in a row: for loads, for work, and for loads again. With its counts that was eight round trips, and an HTTP caller starts again after 2 s. | One probe looks for both. |

These are single runs of the case's first four faults on six cores of a busy machine, with `--duration 25s --max-stall 60s --jobs 200 --ops 500`. Each row adds to the one before. The cores were full, so only large differences count.

| Build | Longest stall, s | What stalled | Longest time held, s |
|---|--:|---|--:|
| Before | 8.1 | Outs and waits | 11.8 |
| Collectors cost one | 7.7, and 11.3 in another run | Waits, and a probe | 6.8 and 5.3 |
| Counts pass | 7.5 | Waits over HTTP | 3.6 |
| One probe for a wait | 6.5 | Open tops | 3.0 |
| Tops and pages pass | 3.2 | | 4.4 |

**A wrong guess** was that probes kept starting again. Few took even a second. The waits' time went into their counts.

The tests are `TestACollectorThatAsksForMuchLeavesTheWindowToOthers` and `TestReadsThatHadATurnAtTheirGatewayWaitForNoOther` in `link`, and `gateway.TestAWaitLooksForItsStagesAndTheirLoadsInOneProbe`.

## What remains

**A second run of that last row, on a later build, stalled for 11.4 s:** a `top` and an `rdp` by a range. No `wait` was late. The short form had the same stall, whose cause is in the last table here.

The older stalls of [saturated loops](../checks/five-replicas.md) came after three minutes and more, when one node led most shards.

## The short form failed in the same way

`TestShortForm` failed once with three replicas (seed 2047906214), in its cluster with small thresholds. In `hasty-operators`, syncs take 30 ms. Two nodes were still counted as slow and two were being drained, so few led shards or had clients.
Plain `out`s then waited up to 8.8 s, while finishes and probes took 0.3 s. Endings fill most of a window of 16, which leaves plain calls their floor of two for each commit. So a slow sync did cost throughput once the largest window bound.

To repeat it, run eight such clusters at once with the faults `kill`, `late-retries`, `delay`, `backups` and `hasty-operators`.

| Build | Runs over 5 s | Longest stall, s |
|---|--:|--:|
| 3ec6cbbd, before wide bags | 2 of 8 | 12.6 |
| 6b14ebf5 | 1 of 8 | 7.4 |
| The largest window follows the last round's delay (ten at once, with tracing) | 5 of 10 | 8.3 |
| The same, but a quick round does not cut it back ([patch](171-largest-window-follows-the-delay.patch), with its tracing) | 1 of 8 | 5.9 |

Neither was a fix, since both still capped the rate. Traces of the windows and of each round of a search then found four causes.

| Cause | Fix |
|---|---|
| The largest window capped the calls for each commit. | There is no largest window. Past the old one, a window grows while the delay stays under twice what it was there. A new leader gets only the window that its own node has earned. |
| Probes, counts and deliveries made a node seem busy with calls, though no window holds them back. | A leader blames its turns only on calls that had room in a window. |
| A cancel waited behind new calls for longer than the second that its caller waits, so a claim ended as `outcome_unknown`. | It goes with the endings. |
| A piece of a search by a range was charged for its whole block. A block larger than the piece's room stopped every piece, so the search narrowed to one tuple for each turn: 7,567 waits for 8,000 tuples. | It is charged for the part that it sifts. |

These runs had the same faults, two clusters at a time on five cores of a busy machine. The first three fixes were not measured apart.

| Build | Runs that failed | Longest stalls, s | What was late |
|---|--:|--:|---|
| Before | 1 of 2 | 3.2 and 5.0 | Plain calls, and the cancel |
| The three fixes of windows | 4 of 6, two of them with heavy tracing | 3.7 to over 9 | Only searches by a range |
| And the fix of sifting | 0 of 8 | 1.0 to 2.3 | |

The tests are `TestASlowSyncDoesNotCapTheRate`, `TestAWindowStopsGrowingOnceThatOnlyAddsDelay` and `TestACancelGoesBeforeNewCalls` in `link`, and `store.TestBlocksThatAreLargerThanAPieceAreSiftedInFewRounds`.

## The top of a capped bag

I counted the steps and the waits for the disk of each walk. A wait costs a turn of the loop, which takes 20 to 100 ms on a node that leads most shards.

| Cause | Fix | Measured alone |
|---|---|---|
| A top of all 200 tuples searched them in bands, and each band waited for nearly every block. | A bag of up to four times the answer is read once, in order. | The most waits fell from 269 to under 40. |
| Reading ahead stopped at the first block in memory, and a capped bag has those everywhere. | It reads past them. | The most waits then fell to 6. A test with the usual sizes went from 51 to under 15. |
| A core that sifts was free again only in the next turn, so a node did a few searches in each. | Small rounds go together. | A test of 64 searches went from 164 waits to 25. |
| Each of 64 shards sent a whole answer. | A first pass samples them, and gives the second a bound. | In a test, they send under 5 times the answer, in place of 64 times. |
| The rest of a large top's merge waited for an event or a tick. | It asks for a turn. | Not measured |
| A `wait` counted its stages one after another. | It counts them at once. | Not measured |

These are single runs with the case's seed and `--max-stall 60s`, on a machine whose other cores were full. None reported a wrong answer, but the second was stopped before its audit.
It leaves out a new check that timed a whole scan as one request, which was wrong and has been replaced.

| Build | Cores | Faults | Length, s | Stalls over 5 s |
|---|--:|---|--:|---|
| Before | 14 | All | 270 | Seven, of up to 17.5 s: waits, tops and a drain |
| All but the sampling | 16 | All | 340 | Four, of up to 8.1 s: a drain with a count, a top, a move and a wait |
| All | 16 | `damaged-stores`, four times | 60 | In three faults, up to 8.6 s |
| And [searches that go on by a stopwatch](171-searches-by-stopwatch.patch) | 16 | The same | 60 | In three faults, up to 10.2 s |

**What is left is a node that leads all 64 shards.** With small thresholds, it has a budget of about 256,000 tuples a second for searches. On four cores the check already asked for about 100,000, of which counts had the largest part.
Its queue held 100 to 800 steps, and a walk of 40 steps goes to the back 40 times. A leader or client that then moves starts the walk again.

So I let searches go on until they had had a quarter of each long turn by the clock. That showed no gain in its one run, which had another benchmark beside it at the lowest priority, and was taken out again.
The case's last run had it. Not tried: letting a walk go on at its shard's next leader, and handing shards over as soon as a rebuilt replica can lead.

## Probes while members change

The [release's check](../checks/check-of-the-release.md) had 169 stalls of up to 8.2 s, on three nodes with 64 shards. Nearly all began within three seconds of a node joining or leaving, and ended together. They were probes of many shards, and updates that wait for such probes.
Counts of all shards took 0.1 to 0.3 s meanwhile, so no shard was down. While leaders move, each probe logs a mark on every shard, and that checker seldom repeats a pattern. Those entries are the first suspect, and the limit of 128 marks the second. Neither was tested.

`checker -strict -seed 404 -nodes 3 -shards 64 -faults add-remove -workloads lin,trip -kinds plain,keyed` shows a milder form in 45 s, on four cores of a busy machine.

| Build | Longest stall, s, on cores shared with simulations | On other cores |
|---|---|---|
| Release 0.3 | 2.2 | |
| 6932d132 | 2.3, 2.9 | |
| 06e88da6 | 3.2, 2.3 | |
| 23ed0039 | 3.0, 2.5 | 2.4 |
| f4b807be | 6.4, 4.3, 4.2 | 2.3, 2.2 |
| The same without a9e358d3 | 2.8 to 3.6 in three runs, on both | |

I took the first column for a regression, which the second does not bear out. It is not ruled out either.

## Counting hops

Traces of slow requests led to [1200](../bugs/1200-held-asks-shard-after-shard.md), [1201](../bugs/1201-new-leader-makes-probes-log-everywhere.md) and [1202](../bugs/1202-needless-waves-of-calls.md). Their tests, in `gateway/hops_test.go`, count hops.
**A wrong guess** was that probes often start again. Only 2 in a sample of 30 slow ones had. The marks that they logged beforehand cost more.

Eight cores carried only 200 to 750 of the check's 1,000 jobs a second, and a hop then took 0.1 to 0.5 s. "Stolen" is the time that the virtual machine's host withheld.

| Run | Fixes | Stolen, % | Result |
|---|---|--:|---|
| Default, seed 1858305846 | None | About 35 | **Failed** after 15 s: `held`, in `stay-dead` |
| Default | All but 1202's counts | 32 | **Failed** after 74 s: HTTP `wait`s, after `recover` |
| Default | All | 1 | **Failed** after 144 s: a `wait`, for 6.0 s in `overload` |
| Default, seed 2138920857 | All | 0 | **Failed** after 166 s: a `wait`, for 5.9 s after `greedy-clients` began |
| `--faults recover` | All | 0 | Passed, with 2.1 s |
| The short form, on four cores | All but 1202's counts | About 15 | **Failed**: HTTP `wait`s, with small thresholds |
| The short form, on eight | All | Not measured | Passed, with 3.2 s |
| The case | All | 1 | **Failed** after 19 s: an `out` of six jobs, after `two-disks`. That was not traced. |

What was left then was mostly HTTP requests of many hops. The check gives each try 2 s, and a try keeps nothing of the last. So once a hop takes long enough, such a request never ends.

With 128 MiB, collecting garbage also takes 20 to 30% of a node's time. The unexplained failures of the short form and of `recover` fit all this, but their seeds were not run again.

## Tracing each slow request

Each node printed the calls and rounds of every request that took over 0.9 s, its counts of calls, and its collections. That found eight causes, which are fixed:
[1300](../bugs/1300-copies-wait-for-the-collector-in-vain.md), [1301](../bugs/1301-waits-watch-and-count-all-shards-again.md), [1302](../bugs/1302-retried-named-moves-never-end.md), [1303](../bugs/1303-new-leader-repeats-a-probes-rounds.md),
[1304](../bugs/1304-open-inp-starves-behind-blocked-takers.md), [1305](../bugs/1305-scan-asks-empty-shards-in-turn.md), [1306](../bugs/1306-idle-parts-report-in-vain.md) and [1307](../bugs/1307-reservations-run-out-in-a-window.md). They were not timed apart.

These are single runs on eight cores. The traced ones had `--max-stall 60s`, so as to go on. None reported a wrong answer, but the traced ones were stopped before their audits.

| Run | Fixes | Stolen, % | Result |
|---|---|--:|---|
| Traced, seed 990577041, 300 s | None | 38 to 47 | Stalls of up to 18 s |
| The same, 250 s | Most | 41 | Stalls of up to 12 s |
| The short form | All but 1307 | 30 | **Failed** in three of four clusters within 45 s, mostly on moves between spaces, of up to 7.5 s |
| Default, seed 990577041 | All | 0 to 1 | **Failed** after 378 s, on a move to another priority in `overload`. That seed had failed after 162 s on 32 cores. |
| The short form, seed 397990057 | All | 2 | **Failed** with small thresholds, on a `top` of a capped wide bag in `slow-disk`. The other three clusters passed. |
| Default, seed 4175407460 | All | About 0 | **Failed** after 153 s, on an update just under a quota |

**What is left:**

| Request | What is known | Left to try |
|---|---|---|
| That move to another priority | Its first batch took 3.0 s, and the next over 5 s, while an `out` took 0.1 s. It did not recur in a traced run of `drop-replies` and `overload`. A guess is the turn of an earlier move, which a late copy renews for 3 s. | Trace the answers to Turn. A repeat whose outcome is recorded needs no turn. |
| A write just under a quota | It was the most frequent stall once no time was stolen. It often takes 3 to 4 s, and a move took 6.3 s. [1308](../bugs/1308-room-counts-twice-near-a-quota.md) is fixed since. By reading, an unbroken stream of groups or moves that are taken as fast can still hold up a write that fits only if those under way count once. | Run the check again. Let shards take turns. |
| A move between spaces | A batch has four commits in a row, and holds one shard's tuples of one priority. Five tuples can so need 35 hops in the check's 6.25 s. | Move from several shards at once. |
| An HTTP `inp` or `wait` while many leaders move | Each of its two rounds waits for some handover, which takes about four hops. Many shards are handed over twice. One handover in 13 was given up after 0.5 s. | Hand over once, and only to a replica that has applied the last change of members. |
| Outs of over 2 KiB with small thresholds | They count as loads, and a window lets one through for each commit. The check sends 32 at once. | |
| A `top` of the deep bag, or of the capped one | The first took up to 8.5 s with 40% stolen. Neither was traced at its leader. | |

**A wrong guess** was that idle loops on the cores would bring back the stolen time. They halved it, and the stalls stayed.

## After 1308

Traces of turns, of waits for the disk and of waits for the collector led to [1610](../bugs/1610-ended-move-keeps-its-turn.md), [1611](../bugs/1611-search-waits-for-each-priority.md) and [1612](../bugs/1612-new-node-goes-deaf-while-it-catches-up.md).
These are all the runs, on eight cores of a machine with one shared disk. The traced ones had `--max-stall 60s`. None reported a loss or a wrong answer, but those that were stopped had no audit. The case was not run.

| Run | Seed | Fixes | Result |
|---|--:|---|---|
| Default | 3252898943 | None | **Failed** after 476 s, on two moves to another priority after `empty-folder` |
| Traced, stopped after 232 s | 799863263 | None | The longest stall was 3.7 s. |
| Traced, ten of the hardest faults, stopped after 1,016 s | 3462915779 | None | **Stalls** of up to 6.5 s: a `cancel`, and two moves between spaces in `greedy-clients` |
| Traced and profiled, `greedy-clients`, 35 s | Not kept | None | Passed, with 2.9 s |
| Traced, stopped after 447 s | 2438434724 | 1610, 1611 | **Stalls** of up to 7.9 s in `grow-and-shrink`, 5.1 s after `partial` (1612), and 5.9 s after `recover`. The stop killed a `recover`, which it reported. |
| Traced, four faults with repairs, 70 s | 5 | 1610, 1611 | Passed, with 2.7 s |
| The same | 5 | All | Passed, with 2.8 s |
| The short form, without Python | Four | All | Passed, with 2.2 to 3.0 s |
| Default | 1836250128 | All | **Failed** after 492 s, on a move to another priority that took 19.7 s to find no match |

**What is left**, besides the table above:

| Request | What is known | Left to try |
|---|---|---|
| The move of 19.7 s | It was not traced. Its bag was empty, and it went on waiting after the load had ended. Its time fits `moveHold` in `leader/views.go`: once scans' views fill their memory, a move waits up to 20 s for any whose reader is connected. `ladders` reads one page and stays connected, so such views pile up. That would also explain why the three longest default runs all failed on such moves, after 378 to 492 s. | [1613](../bugs/1613-move-waits-for-a-pile-of-unfinished-scans.md) showed such a wait in a unit test, and fixed it. Trace `holdsMove` in a long run: the failed one had only 112 such scans with tuples, so other views may have filled the 8 MiB. A move still waits if those are on other shards of its node, and its own shard keeps about 210 KiB. A traced run of 35 s, which shared five cores with tests, had at most 561 KiB of views, and **failed** on a move between spaces. |
| All writes, in that `grow-and-shrink` | Commits took over a second on every node while the loops were idle. A guess is the shared disk. | |
| Moves between spaces, `cancel` and HTTP `inp` | In `greedy-clients` and after `recover`, a hop takes 0.3 to 0.5 s, and these need ten or more. In the profile, collecting garbage took 36% of the nodes' time, and nothing else stood out. | |

## After the steps of moves

Moves no longer grow with the shards, and have no turns. The short form still fails on starved cores, on other requests. [Those runs](../requests/steps-of-moves.md#the-short-form) point to admission and to changes of members.

## Admitting once

Charging a request for its whole fan-out [made the stalls longer](../requests/admitting-once.md). Waits, listings and settings have [fewer round trips](../requests/budgets-of-round-trips.md) now. The case has not been run since.

## The oldest request first

[That lost too](../requests/oldest-first.md), and its file has the latest runs and what is left.

## The requests' part, in 0.7

Moves without a cursor are [shorter, and their retries need one read](../requests/trails.md). Long reads [outlive their tries](../requests/reads-that-outlive-a-try.md), and the budgets are [asserted under faults](../requests/budgets-of-round-trips.md#under-faults).

One run traced the rounds of each request that took over 2.5 s. It had seven nodes with five replicas on five cores of a full machine, `--jobs 300 --max-stall 60s`, and 100 s of `moved-folder`, `replace`, `two-disks` and `greedy-clients`. Its audit passed, and **its longest stall was 8.3 s.** A single round, such as a count of one shard, took up to 5.7 s just after `moved-folder`.

| Request | What the traces show | What was done |
|---|---|---|
| A late scan | Each of the 24 slow pages had two rounds: one shard's page, and then a glance at up to 63 others. It waited for those even though it had its tuples and its 0.5 s were long over, and took up to 6.1 s. | A page stops waiting for them after 3 s, or over HTTP after three quarters of its time-out (`kernel/lookahead.go`). So does `held`. The test is `gateway.TestAPageDoesNotWaitLongForShardsThatItCanLeaveToTheNext`. Where a round takes over 1.5 s, a scan so needs more pages. |
| The `circling` waits | They were late again after `moved-folder`, for 8.1 s. A wait needs two rounds for its probe, and mostly a third for its counts. In the record of seed 1983014240, the late ones were HTTP's: a count took up to 1.2 s on average in those seconds, so three rounds would not fit a try of 2 s. The record has no single tries. The libraries' waits for the same jobs had ended up to 12 s before. | Nothing. A probe's rounds cannot soundly outlive a try. **Left to try:** send the counts together with round two, and shorten the rounds after `moved-folder`, when replicas that have lost entries are being filled again. |

An untraced run at 555411f4 had three replicas, `--jobs 300 --ops 1000` and seed 259884842, on the same five cores. **It broke the bound after 100 s,** when an emptying of a space took 5.1 s during `replace`. That was not traced, and the audit found nothing else. The case was not run.

## The short form on four cores

**It still fails there, in three runs of three,** and always in its cluster with small thresholds, while another cluster shares those cores. Traces of held calls and of turns led to [3670](../bugs/3670-loads-drain-one-in-each-round.md) and [3671](../bugs/3671-busy-node-keeps-its-shards.md). No large `out` has been the latest request since.

These are all the runs, on four cores of a machine whose load was 50 to 85. None reported a loss or a wrong answer. The traced ones had only the first two clusters and `--max-stall 60s`, and those that were stopped had no audit.

| Build | Run | Longest stall with the usual thresholds, s | With small ones | What was latest there |
|---|---|--:|--:|---|
| d5179633 | Traced and profiled, stopped | Over 8 | Over 14 | Large outs, and HTTP's `inp` and `top` |
| 3671, and the trickle of loads | Traced beside a compiler, stopped | Over 5 | Over 11 | HTTP's moves, `rdp` and `inp`. Small calls were held for 10 s. |
| All of 3670 | Traced beside tests | 6.9 | 40.4 | HTTP's `inp` and `top` |
| 4846d84f | Traced, stopped near its end | Over 6 | Over 32 | The same, in `greedy-clients` and `vary-replicas` |
| The same | Only those two faults, with stacks of long turns | 3.9 | 7.9 | |
| ec0cd8de | `TestShortForm`, seeds 3103511056 and 4060932166 | 4.2 | **Failed:** 6.3 | An HTTP `top` of the steady bag |
| The same | Seeds 3619397173 and 670666624 | 3.8 | **Failed:** 7.8 | HTTP's `inp`, `top` and `in`, and a move |
| The same | Seeds 4172691191 and 497470287 | 2.8 | **Failed:** 6.2 | An HTTP move, and a move of the library |
| The same | The cluster with small thresholds alone, seed 4134440933 | | Passed: 3.5 | |

The other two clusters passed all three runs, with up to 2.5 s. The stalls of those three runs were not traced. The two longest stalls came after the fixes, in runs that went on to more faults, so it is not ruled out that windows which grow sooner lengthen a hop.

**What is left is turns of 100 to 600 ms on a node that gets a third of a core.** In 125 of 130 samples of such turns, the loop was ready to run and waited for no lock or disk. A fifth of them were in Pebble's look-ups, from many callers. Any request of ten hops then breaks the bound.

The nodes' profile is flat, and nothing was removed for it. The shares overlap.

| Work | Share, % |
|---|--:|
| System calls, of which opening files is a third | 23 |
| Collecting, and allocating | 9, and 9 |
| Seeking in Pebble | 9 |
| Applying entries | 8 |
| Saving runs of indexes, whose budget is 16 KiB with small thresholds | 5.5 |
| Checkpoints | 5 |
| Saving the catalog and the headers | 4 |

Watches were about 45% of all calls, and no window holds them. Not tried: fewer watches, and counting only other work when a long turn earns more budgets for searches.
