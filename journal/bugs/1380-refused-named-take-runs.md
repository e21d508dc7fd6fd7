# 1380. A refused named take still runs

- **Found by.** The tester of a record of requests under faults.
- **How it showed.** A named take with an open pattern was refused with `disk_full`, yet its tuple was gone. Its time-out had passed while the refusal was on its way, and room had come meanwhile.
- **Cause.** A first copy's refusal leaves its attempt open. The cancel found the slot free, started as a new request, and made that attempt.
- **Fix.** A connection remembers the last request that each slot has answered. A cancel of such a request closes its attempt. That also covers a second cancel after a time-out that no log has seen, which would have lost the tuple of an unnamed `in`. Python sends such cancels. By reading, directed takes always closed, and HTTP's takes pass through the same code.
- **Test.** `TestACancelThatCrossesTheLastReplyMakesNoAttempt`, `TestNoCopyOfARefusedClaimRuns` in the simulation, and `models/late_cancel.pml`.
- **Not chosen.** Closing the attempt of every cancel would break a finish that looks for its next job without waiting, which sends a claim that is already cancelled. Dropping a late cancel would leave unanswered a client that sends a refused request again in its slot.
