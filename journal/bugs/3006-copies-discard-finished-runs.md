# 3006. Copies throw away runs that have finished

- **Found by.** A tester who used the product as a chemist would.
- **How it showed.** Three runs exited with 0, and their results were refused, since further copies had replaced them during the signal grace.
- **Cause.** A claim whose result is kept back looks like a late run, and a further copy could end a first run.
- **Fix.** No copy ends a first run for its lateness or its worker's. It goes only if its copy has saved a quarter of the job's time while it saved nothing. A run that has succeeded sends no more saves, which could cost it its claim. A finished *copy* can still be replaced during its grace, if the next is due in that second. See [the design](../jobs/a-copy-only-helps.md).
- **Tests.** The script "a further copy replaces the first run only if its copy has saved", and `sim.TestNoFurtherCopyReplacesAHolderThatIsNotOvertaken`.
