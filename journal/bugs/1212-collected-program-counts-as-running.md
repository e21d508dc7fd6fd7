# 1212. A resumed worker fails a finished job for its time limit

- **Found by.** One failure of `TestFinishedWorkIsKept` on a busy machine. It kept no log, so this cause is the likely one.
- **How it showed.** One of six programs that had ended while their worker was suspended lost a try.
- **Cause.** While a process is being collected, it is no longer a zombie, and still takes signals. It then counted as running.
- **Fix.** That state counts as an exit too.
- **Test.** `TestAProgramHasExitedWhileItIsCollected`, which failed in two of five runs before.
