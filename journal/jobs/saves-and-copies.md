# Saved progress and second copies

Cluster version 7 has [other rules](a-copy-only-helps.md) for who may save. This design is modelled in [saves.pml](../../models/saves.pml). [Where a saved state lives](where-saves-live.md) says how saves were built, and [Choosing second copies](second-copies.md) how copies were.

## The problem

A job of hours that starts again after each preemption loses half of [the bill](../speed/whole-bill.md). A slow or hung machine sets a campaign's end. So a job must resume from a saved state, and an idle slot must be able to run a second copy of it.
The two meet in one rule: a slow run must never overwrite a faster one's state. But a state is opaque, and the user gives no measure of progress.

## Which of two runs may save

| Option | Verdict |
|---|---|
| Both, and the one that has run longer wins | Wrong. A machine at a fifth of the speed has always run longer. |
| Both, and the one with more calls of `save` wins | Wrong for programs that save by the clock, as GROMACS does. The slow run is then always a little ahead. |
| Each keeps a state of its own, until one ends | It doubles the stored bytes, and has the same question when both machines go in one wave. |
| The first to save after the copy began, by comparing and setting | Exact, but a slow holder's timer mostly rings first. The fast copy would then run for hours unsaved. |
| **Only the youngest claim** | Chosen. The copy begins from the job's save, so each stored state descends from the one before. Nothing has to be compared. |

The holder keeps one right beside its copy, which is to finish first. If the copy ends before it has saved, the holder saves again. If it ends after, the holder's claim ends with it, and the job goes back with the copy's state.
I first let that holder go on. It does not descend from the stored state, so its next save can go back (`HOLDER_STAYS`). Letting it go on without saves would need a third kind of claim.

The price is a holder's lead when its copy is the slower of the two, and then dies. Choosing copies well keeps that rare, and safety does not depend on the choice.

## What else the model showed

- No save needs a pin. Only the run that may save can replace a state, and it has read its own before. A holder that finds its state gone has been overtaken by its copy, and gives up.
- Saves need a serial for each claim, since a repeat can arrive after a later save (`NO_SERIAL`).
- The entry that starts a copy must name the holder's claim, and miss if that has ended (`STALE_CHOICE`). The leader's choice can then stay in its memory.
- A failure of the holder counts, but the job is parked only when its last claim ends (`EARLY_HAND_BACK`). The group hears of the job once, at the same point.
- An accepted save clears the job's losses, which is all that "a job that advances is never parked for preemptions" needs.

The model holds in 573,713 states with three runs, and also with four. Each of its ten broken variants fails. My first version kept the state of runs that had lost their claims. It ran out of memory at 87 million states with "errors: 0", and so missed `EARLY_SAVE`.

## Left for the build

- A holder's save beside its copy is neither confirmed nor lost. The library keeps the newest state, and sends it again once the claim is alone. `SaveAndWait` waits until then, or until the run is stopped.
- A value that a job has put is doomed with its claim, but its saved state may name that value. So a save should keep the values that its run had sealed, until the job ends.
- Dropping a state before the last try is the one step back. The model leaves it out, as it does moves, backups, quotas and small states that travel with other requests.
- Copies that always fail cost no try, so the leader must bound them itself.
- `count` and `held` must show one job with two runs. The loser is stopped by the notice of a lost claim.
