# 372. Starting many programs used up their time limit

**Found by** the tester of the remaining fixes.

**How it showed.** With `--jobs 1024 --time-limit 3s`, programs of 1 s timed out, or the worker exited with 3.

**Cause.** The timer began before the launch, and with bug 326's witnesses a burst of launches took seconds. A timer that fired before the start ended the worker.

**Fix.** The timer begins once the program runs. By bug 367's fix, so many slots also start no witnesses.

**Test.** `cli.TestStartingAProgramDoesNotUseUpItsTimeLimit`.

**Cost.** None.
