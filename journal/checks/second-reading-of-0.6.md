# A second reading of 0.6

The split of the core, saves, second copies, one policy, the bill and changing the number of replicas had each been tested alone. Someone who wrote none of them ran the simulation on all together, compared every changed test with its form at 5bef92fe, and read two rules for safety.

## A loss with five voters (2490)

[Four of five](../cluster/five-voters.md) were to do without the fifth once it had been silent for 30 s. The code counted from the asker's first question instead. The round after a fence forgets all answers, so an asker that had already waited that long went on with the first three, although the fourth had answered a moment before.

`TestFourOfFiveWaitForAWitnessThatHasJustAnswered` puts two disks back unseen, and cuts off the two nodes that lack a write for a minute. The only witness answers all that time, and is then late by 3 s. The write was lost. Each voter's silence is now timed by itself, from its last answer or the first question to it.

My first test cut the power of all five, and passed without the fix: the two late machines had their own 30 s to wait, so only two voters went on. The model has no clock and one bad disk, so it could not show this.

I found nothing else in the rule, or in the two `resize.go`:

- A joint membership has five voters only if four were there before, since only a sole voter gains two at once. So every commit is on three of them.
- A group shrinks by the same single steps as in a move, and `Replicas` never crosses three, which is all that a damaged node asks of it.

A voter whose disk went back to before it had the replica, and which has since been given an empty one, says that it has only rebooted. It therefore counts as the one unseen disk, although it could know better. That is within the guarantee, and I left it.

## Second copies

`saves.pml` now has copies that yield, copies that are replaced, and a worker that gets the copy of its own job. It holds with three runs in 1,196,092 states, and with four in 18,043,601. It fails if a copy yields after it has saved, if it outlives its holder's save, or if one that has saved is replaced beneath its old holder. `machine/second_copies.go` and `saves.go` follow those rules, also in the serials and kept values, which I only read.

## The simulation

- **The whole suite** had one failure: a cap took 20 round trips on 256 shards, with 19 allowed. The gateway asked the home for the span only after all shards had logged the cap. It now does both at once, and the eight cases take 13 to 18 trips, where they took 16 to 20. The budget is unchanged.
- **Seed 6 of `TestAQuotaRefusesJustTheUpdatesThatGrow`,** with restless spans, was the checker's fault, as its author had said. It read a span only at an entry of the home, and only for bags that it knew. Naming the bag earlier would also change the run's random choices, and so prove nothing. The checker now remembers every shard's spans, and the same seed passes.
- **Fresh seeds** all passed: 210 of the general simulation, 24 with small thresholds and 12 with restless spans, and 150 each of saves and of second copies. With restless spans, `TestSavedProgress` fails no seed, but reports that it has widened no bag. So saves meet wide bags only in the general simulation.
- After the last change to the core, 148 of the suite's tests ran again and passed. Eleven long ones did not run again.

## The changed tests

I compared the names of all tests, and read each hunk that was more than a renaming. These had become weaker:

| Test | What was lost | Now |
|---|---|---|
| The budgets of moves, cancels and requeues | The table that replaced it rounds down and adds a spare trip, so each bound grew by up to one. It also lacks six of the twelve cases and the count at a move's target, and has 16 times the memory. | Restored, and passes |
| Three of `test_imports.py` | Scripts without a guard run once, and a child starts in the program's changed folder. Both still hold. | Restored, and pass |

These follow a documented rule, or are as strict as before:

| Tests | Why |
|---|---|
| The gateway's rewritten ones, and its copies' memory | They reach the same state through requests, or sit in their room's package, with the same assertions. |
| `FuzzRequest` | `FuzzOut` and `FuzzSettle` have its seeds and its checks of routing. |
| `TestALostSharedClaimCostsALossAndNoTry` | It still compares whole notes, which have a new field. |
| Simulated upgrades | They keep every earlier workload. Saves are refused before version 6, which a new test checks. None saves after its upgrade, which only `verify/upgrade` does. |
| `TestAChoiceThatArrivesLateUndoesNoLaterOne` | It compares the pauses of its only space. |
| The planted bugs | None is gone, and each makes the same mistake in the code's new place. I did not run them. |
| `quota.pml` and `deferred.pml` | The first has all the broken variants of `posted_room.pml`, and the second is only renamed. The old check that some booking always has a sent tuple is now only implied by the bound on the total. |
| `TestFourOfFiveReturnAfterAPowerCut` | It has both old cases and one more. |
| The loader's overlaps | Every row is now remembered, so the sample's tests have no subject. |
| HTTP cancels | An ID is required, by the changelog. |
| The dashboard's lost time, and a frozen worker's | The bill replaced those figures. |
| Python's other tests | A child runs none of the program's statements, so the guard no longer matters, and what was refused above it is now allowed. Some refusals have become checks of the right answer. A connection at the top of a module is refused, which `test_copies_agree.py` pins. |

## The later changes to tests

Another reader, who wrote none of them, checked the changes up to 1b443c24. The second checker's were only read, and not run.

**One had become weaker, and is restored.** Since 2462, the simulation of saves let the take of any job be refused, even of one that had never saved. With a shard that refuses every plain take, `TestSavedProgress` passed. It now allows the refusal only once a run of that job has made a state. It fails with that shard, and passes with the real one on the same seeds.

**One allows more than its rule, and is left so.** `four-return` owes no answer if a log of the four newly has the word "damage". The manual does say that four do not suffice if one is damaged. But the excuse does not ask whether the checker has harmed that node, so one that wrongly found damage after a plain kill would be excused too. It should count only the nodes in `Run.damaged`. Showing that this passes needs a long run on five nodes.

These follow a documented rule, or are as strict as before:

| Change | Why |
|---|---|
| 1670, a damaged node's pinned client | By the manual, a node that finds damage restarts. Only that client is excused, and only at a node that the checker has damaged. The excuse lasts until the node is ready, for up to 92 s, and is 2 s if it never stops being ready. |
| 1671, an `out` beside an empty or drop | The guarantees ask for no fault there. Its tuple must still be gone, and a later `out` may still not end so. |
| 1672, an upgrade | The changelog says that nodes of 0.5 cannot give the verdict. Only that refusal is repeated, and only until the upgrade has ended, though from any node. The version must now be the newest, where it had to be 4. |
| Starting over | The model is still exact, and the guarantees say "once". It also lets a job start over again after a move to another space, which resets its tries. The guarantees name only a requeue. |
| The span checker | It reads the same spans from the same entries, and none of its checks has changed. |
| `shardsWith` | A page may now join shards. The helper counts each shard's first match, and no caller's bound has changed. |
| The verdict's search, and the listing of claims | The first test fails without the search's time limit, and the second with its planted bug. |
| The two tests of scans | They left a probe unanswered, since a read may wait for a shipment. A glance has replaced that read, and is served like a scan. Pages and hops are now compared exactly. |
| `leaveNoRoomForMoves` | Replicas now leave a full disk, so these tests must keep them there. One already asserted that they stay. The named `out`'s test now does too. |
| `atEachRequest` | It now reaches the commit, and fails if its steps shift. It leaves out a listing's further pages and the removal of strays. |
| `TestAJobThatAdvancesIsNeverParkedForPreemptions` | By the guarantees, only other bytes count as advancing. It keeps every assertion, and has one more. |
| The other tests that took saved jobs | The guarantees now refuse that take, which `TestAJobWithASaveIsNeverTaken` pins. A cancel and a cap must still free the state. |

The listings' new calls ahead have a gap. The gateway's tests all pass if a page never gives up on a shard that is down (`Lookahead.Take`). The other suites were not tried with that mistake.
