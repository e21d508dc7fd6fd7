# 3003. A hung copy keeps a healthy run from saving

- **Found by.** A tester of long jobs.
- **How it showed.** A healthy run stood in `save --wait` for ever. Another lost all its saves since the copy began, also the one at its notice.
- **Cause.** Only the youngest claim could save, and only a further copy ended a silent one.
- **Fix.** A save is stored if its run descends from the stored state, so the first run's save ends its copy. See [the design](../jobs/a-copy-only-helps.md).
- **Tests.** The script "a first run's save never waits for its copy, and ends it", and `sim.TestSickFleet` with the planted bug `save-waits-for-a-copy`.
