# 3446. A preemption took back a save

- **Found by** the tester of the fixes of saves.
- **How it showed.** A program got SIGTERM 0.3 s before its worker and exited with 1. Its failure was dropped, but its older state was stored.
- **Cause.** The fix of 2461 saved that version without the signal grace.
- **Fix.** It is held like any other.
- **Test.** `worker.TestAStopWithinTheGraceTakesNothingBack`.
