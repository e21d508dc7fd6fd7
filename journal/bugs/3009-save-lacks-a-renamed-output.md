# 3009. A save that lacked a renamed output replaced the good one

- **Found by** a tester who began from other systems' documents.
- **How it showed.** A script renamed its trajectory when GROMACS ended. The last checkpoint was saved without it, and the job later ran again from step 0.
- **Cause.** A missing name was passed over, even if the last save had it.
- **Fix.** A version is refused, with a line in the log, unless it has every name that the last one or the resumed state had.
- **Test.** `restart.TestAVersionThatLacksASavedOutputIsRefused`, and the random writer beside it.
- **Cost.** A program that removes a named output stops saving.
