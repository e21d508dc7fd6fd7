# 230. A take still passed over an urgent job just after an open take had ended

- **Found by** the tester of the fixes of takes.
- **How it showed.** With one request at a time, 38 of 9,000 takes got an ordinary job first.
- **Cause.** The fix of bug 116 was a swap, so it needed the take's match to fit the offer's pattern. It left out batches and other signatures of another priority,
  the claim that a finish makes, and a blocked take that is handed a new tuple. And a copy of a take set matches aside while the first was still in the log.
- **Fix.** The take always gets the offered match. The offer gets its next free match, or else runs out, and its taker goes on waiting. A copy of a take that is in the log is logged with no tuples.
  The fault check's `ladders` fails again on any take that is out of order.
- **Tests.** In `leader`: `TestATakeGetsAnOfferedMatchAlthoughItsOwnDoNotFitTheOffer`, `TestATakeGetsAnOfferedUrgentMatchOfAnotherSignature`, `TestABlockedTakeGetsAnOfferedMatchBeforeANewOne`,
  `TestAFinishClaimsTheUrgentJobAlthoughItIsOffered` and `TestACopyOfATakeThatIsStillInTheLogSetsNoMatchAside`. Two older tests expected a take to pass over an offered match, and now expect the oldest.
- **Cost.** A map entry for each take in the log, and for a finish that claims, a pass over up to 64 offers. A taker with a narrow pattern may lose its offer to a wider take.
- **What is left.** With over 64 offers open on a shard, their matches count as set aside for takes under way. A claim ahead leaves offered jobs to the workers that are free.
