# 488. Just after open takes had timed out, an open take could get a later tuple first

- **Found by** the tester of the core. Release 0.2 has it too. It is what [116](116-take-passes-over-a-match.md) and [230](230-offer-hides-urgent-job.md) left.
- **How it showed.** With one request at a time and no fault, 9 of 3,705 batches and 1 of 6,090 single takes passed over an older tuple of a bag. Nothing was lost.
- **Cause.** A gateway's `Reserve` outlasts its taker, and is offered the oldest match. A commit then kept the tuple that it had been offered, in four ways:
  the older offer was declined before the commit; a batch's later bags never exchanged with offers; a batch that took back what no offer could use
  passed over further offers; and a commit that overtook its `out` looked at nothing else.
- **Fix.** An offer stands for one match, and the commit settles which. If the pattern's search may have a match that goes first, the commit frees its tuple and searches again, ahead of all other takers.
  Every bag of a batch then exchanges with the offers until none is ahead of it. No message changed, so the models of takes, which already let a commit get any match, stand as they are.
- **Options not taken.** A search at every commit was tried earlier. It costs each open take a search, and left batches wrong.
  An offer that is only a count was worked out on paper. Patterns overlap, so a count cannot say whether a directed take has used up the last match of an open one.
  Open takers would then starve beside directed ones, and one `out` would wake a taker of every overlapping range. So an offer still sets one tuple aside, as the proof of its count.
- **Tests.** In `leader`: `TestNoTakePassesOverAMatchWhateverIsOffered`, which is random, `TestACommitThatOvertakesItsOutGetsAnOlderOfferedMatch` and `TestAnOpenTakerHasItsTurnAmongDirectedOnes`.
- **Cost.** A commit looks through its search's few leads. It searches only after an older match has come free, or while the bag has returned jobs.
