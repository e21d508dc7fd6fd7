# 3440. A copy that takes over never sends its first save

- **Found by.** A tester of the fixes to long jobs.
- **How it showed.** A job's only run saved once, ran 80 s more and was killed. The next run began from the step before.
- **Cause.** The client kept a copy's first state back, and never learns that the first run has ended.
- **Fix.** The shard decides. That state is sent as `tentative`, is refused only while it would overtake the first run, and is offered again after waits that double up to a minute. A large one is uploaded each time.
- **Tests.** `progress.TestACopysFirstStateIsStoredOnceItsFirstRunHasEnded`, and the script "a tentative save is stored only if it overtakes no run".
