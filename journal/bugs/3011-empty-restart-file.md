# 3011. An empty restart file replaced the save

- **Found by** a tester of saves.
- **How it showed.** A crashed dump left an empty file, which the script renamed into place. Five steps were lost.
- **Cause.** Only writes in place were checked for their size.
- **Fix.** `File.capture` makes every check of a version's content, however it was made.
- **Test.** `restart.TestAnEmptyVersionIsNeverTaken`.
