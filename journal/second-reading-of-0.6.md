# A second reading of 0.6

The split of the core, saves, second copies, one policy, the bill and changing the number of replicas had each been tested alone. Someone who wrote none of them ran the simulation on all together, compared every changed test with its form at 5bef92fe, and read two rules for safety.

## A loss with five voters (2490)

[Four of five](five-voters.md) were to do without the fifth once it had been silent for 30 s. The code counted from the asker's first question instead. The round after a fence forgets all answers, so an asker that had already waited that long went on with the first three, although the fourth had answered a moment before.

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
