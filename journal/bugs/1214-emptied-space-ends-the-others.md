# 1214. Emptying one space ends a worker's other campaigns

- **Found by.** The tester of the fixes of workers.
- **How it showed.** A worker of two spaces exited after 4 of the second one's 10 jobs.
- **Cause.** The error that the fix of 1250 added did not count as one space's own.
- **Fix.** It does now.
- **Test.** `TestAWorkerGoesOnWithItsOtherSpacesWhenOneIsEmptied`.
