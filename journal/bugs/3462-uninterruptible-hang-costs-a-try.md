# 3462. A hang that could not be interrupted cost many jobs a try

- **Found by** a tester of the fix of [3322](3322-maximum-age-parks-good-jobs.md).
- **How it showed.** A machine's handlers ignored their contexts, as in a read from a dead file server. Each job that it met lost a try, and dozens of good jobs with one try were parked.
- **Cause.** The loop judged a run only once its handler had returned. By then the shard had counted the try.
- **Fix.** If the handler has not returned half a second after its stop and its signal grace, the loop judges the run and ends its claim without it. The slot stays taken, and obeys that verdict when the handler does return.
- **Cost.** A run with a maximum age copies its claim's description. A state that a stopped run saves after that half second is lost, where it had a second.
- **Test.** `TestARunThatCannotBeInterruptedIsJudgedAtItsMaximumAge` in `test`.
