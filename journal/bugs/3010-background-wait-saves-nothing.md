# 3010. With `--background wait`, the restart file was not saved

- **Found by** a tester of saves.
- **How it showed.** After 25 versions the machine went, and the job began from step 0.
- **Cause.** The worker stopped looking when the launcher exited.
- **Fix.** It looks for as long as it waits for the job. The launcher's exit no longer vouches for a write in place by a process that it has left.
- **Test.** `cli.TestCaptures`, "a program in the background is saved".
