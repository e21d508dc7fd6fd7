# 3761. A state was dropped after an outage although its claim was young

- **Found by** the tester of the fix of [3601](3601-waiting-save-parks-its-job.md). No release had it.
- **How it showed.** All nodes were down from a run's first second until after its maximum age of 20 s, and came back 7 s apart. The job started from nothing, with no line in the log.
- **Cause.** The ending waited for the state only as long as the worker's clock allowed, and that had run on through the outage. The claim had not aged.
- **Fix.** The answer to a renewal says how much of the age is left, and the ending waits that long, less its margin. A state that is still given up is logged. Taking the session's outages off the worker's clock was rejected, since a claim ages while only its worker is cut off.
- **Test.** `TestASlowStateHasAllTheAgeThatAnOutageHasLeftItsClaim` and `leader.TestARenewalTellsHowMuchOfTheAgeIsLeft`.
- **Left.** The shard is asked once, so a second outage during the wait gives no more time. A leader of 0.6 does not tell.
