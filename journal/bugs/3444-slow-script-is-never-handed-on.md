# 3444. No script is handed on from a slow machine

- **Found by.** A tester of the fixes to long jobs.
- **How it showed.** A job of 6 s took 124 s and 58 runs.
- **Cause.** A job is handed on only with a state that has waited under a second, and the signal grace holds every program's state for that long.
- **Fix.** The second counts from the end of the grace. Handing on so loses up to the grace's work.
- **Tests.** `progress.TestAJobIsHandedOnWithAStateThatHasOnlyWaitedOutTheGrace`.
