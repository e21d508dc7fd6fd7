# Making the fault tests strict again

Some fault tests were loosened before 0.2, and the reviews of 0.2 named faults that no test injected. This is the state of each.
Names in the last columns are planted bugs, which `faultcheck plant NAME` runs. Each was caught.

## Tests that had been loosened

| Test | State | Shown by |
|---|---|---|
| 250 ms a tuple for moves and `cancel` | Each batch of a `cancel`, and of a move over HTTP or the session, already had just the 5 s. Half of the library's moves still had only the loose bound. `Client.Move` hides its batches, so a watcher now counts the matches that are left, and owes the next step within 5 s. Between priorities nothing shows from outside, so there `Client.Move` gets only moves of one tuple, and its session the rest. The 250 ms remain as a second bound, on the whole | `library-move-stalls-before-its-end` |
| A lone take out of order was only logged (cc7e99a) | Strict in `ladders` since ddafbf4. The simulation had the same excuse, and took each tuple by its exact value. Every other take there must now find the best match itself | |
| The simulation's count beside a delay avoided a partial pattern (785350a) | Strict since 19d02ac | |
| The copied-folder faults skipped cluster version 1 (9d7f44a) | **Partly strict.** They now run there, but the original comes back from a reboot. See below | `rebooted-original-trusted-in-version-1` |
| Nothing showed that `no-election-by-load` can fail | A list of bags that holds the loop for 2 s caused 21 elections under `greedy-clients` | `list-of-bags-holds-the-loop` |

With the skip simply removed, 13 of 16 runs in version 1 gave a wrong answer: stale reads, tuples taken twice, and a lost one. That is the limit which
[the guarantees](../../docs/reference/guarantees.md#what-is-not-promised) state. A cluster stays at version 1 only while it has a node of 0.1, which can neither remember a start nor read a stamp.
If the original and one peer run 0.1, they are a majority in which no code of a later release runs, so none can mend it. An original without its mirror must be vouched for in any version, and that is now tested.

## The last check's own changes to tests

That check reviewed others' changes, and nobody had reviewed its three.

| Change | Verdict |
|---|---|
| Each batch of a move over HTTP is owed at once (5e5a519) | Stricter for a batch, but it dropped the bound on the whole move, so one that never ended would have been noticed only by the run not ending. It now fails once it has moved more tuples than there are. |
| Three scenarios with a power cut (5e5a519) | Sound. The one for delays waited for the shard to log their start, and so stepped around bug 40. It now cuts the power as soon as the `out` is confirmed. It would miss a delay that starts again if the cluster took over a second from electing to being whole; the tests of `leader` do not depend on that. |
| Signals to a take under `nohup` (b0ca054) | As strict. The signals and the exit code are the same, and only what the child inherits has changed. |

## Faults and workloads that were asked for

| Demand | State | Shown by |
|---|---|---|
| The faults behind bugs 1 to 5 | The simulation had all five, but nothing kept them honest. Bug 4 shows only if the fix of bug 214 and the seams are undone too, since each saves the same replicas | `successor-votes-beside-the-old-voter`, `damaged-log-forgets-a-move`, `older-disk-vouched-for`, `bad-bit-blames-every-group`, `retained-log-left-unread` |
| Abandoned takes without a name, in each interface | Only the simulation had them. The workload `abandons` is new | `library-forgets-an-undecided-take`, `http-keeps-what-nobody-got`, `command-keeps-what-it-could-not-print`. For Python, one run without the put-back in `Engine.abandon` lost a tuple in its second round |
| Reads beside steering | Only the simulation had them. The workload `steady` is new | `scan-misses-replaced-tuples-under-load`, `count-keeps-what-has-left-under-load`, `top-misses-replaced-tuples-under-load` |
| Progress while another shard is down (bugs 66 and 67) | The simulation had it. Two scenarios now ask for it on real processes. The random faults still owe nothing while a shard has no majority | `loop-sent-to-a-dead-shard` and `waiting-finishes-fill-the-window`, each also as `-simulated` |
| Full disks beside moves, delays, updates and fails | One disk at a time filled under all workloads, with no answer owed. The fault `filling-disks` fills all, and a scenario owes answers meanwhile | `move-uses-a-full-disk`, `full-disk-stops-every-update`, `full-disk-stops-delays`, all by the scenario |
| The fuzzers reach bugs 57 and 58 | They reached 58. **The seeds of `FuzzFrames` no longer reached 57:** cursors had grown by a view, and the seeds' cuts all fell before the key. They now go up to 64 bytes | `short-cursor-believed`, `outcome-fits-any-request` |
| Sequences of edits to a loaded file | `TestEachRowOfALibraryBecomesOneJob` had resaving, renaming, growth and two fixed edits. `TestNoSequenceOfEditsLoadsARowTwice` piles up edits at any place | `resaved-file-is-another`, `whole-last-row-taken-for-a-cut-one`, `edit-seen-only-by-the-first-row` |

The check's disks report a fixed amount of free space. So nothing here shows how much room a move or a delay really uses, as in bug 79.

## A product bug

The first short form with these changes found [bug 427](../bugs/427-wrong-calendar-fails-writes.md), through faults that it had before.

## A mistake in the check

`slow-disk` counted as mended while a sync of up to 6.4 s was still under way. In one short form the next fault emptied another node's folder meanwhile, so shards had no majority for 4 s while answers were owed.
The fault now lasts until that sync has ended, and answers are owed throughout.

## Runs

All were on four cores of a machine with a load average of 55 to 120. The three new scenarios and the changed one passed 20 times each, four at a time, and the simulation passed before and after the fix of bug 427.
Two minutes of wrong clocks, restarts of all, copied folders and filling disks passed with that fix.

| Short form | Result |
|---|---|
| 1 | **Failed:** bug 427 on one cluster, and a stall of 7.8 s on another, at a load average of 80 |
| 2 | **Failed:** a stall of 17 s on one cluster, where an `out` took 0.5 to 0.9 s; the 250 ms a tuple over HTTP on another |
| 3, with the new workloads' rates cut | **Failed:** the 250 ms a tuple over HTTP |
| 4, without that bound | **Failed:** the slow sync above |
| 5, with that mended | Passed, with a longest stall of 3.8 s |

The two long stalls were not traced further. Every kind of request was slow in them.

Seed 13 of `TestAnUpgradeUnderFaults` failed, with or without the changes to the simulation above. The first guess, a readiness that comes and goes, was wrong: it was [bug 443](../bugs/443-copy-reported-as-stranger.md).

## Cost

With no faults, `abandons` and `steady` each added about 5% to the processor time of a cluster of the short form. Their rates were then cut to half or less.

## Wrong guesses

- I first gave moves over HTTP the 250 ms a tuple back. Two short forms on a busy machine broke that bound, while the moves went on steadily: in one, 27 batches took a second each, as any open take did then.
  No rate is promised, so the count of tuples bounds them. **The library's moves and `cancel` still have that rate as their second bound, and a starved machine can break it.**
- A take that times out in Go nearly always learns its outcome, so 500 rounds under faults left 3 undos, and a planted bug was never sure to show. A client that hears nothing for 2 s needs no fault.
- An HTTP caller that closes its connection cannot know whether its tuple was sent, so no loss could be reported. One that shuts only its sending side looks the same to the node, and still reads the verdict.
- Two planted bugs seemed to pass the new scenarios. Those build their own nodes, which had not been given the bug. They now are.
