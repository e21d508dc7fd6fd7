# 935. A slow start or a suspension costs good jobs a try

- **Found by.** The tester of worker loops.
- **How it showed.** A crashed batch reached its maximum age while children restarted. A suspended worker failed programs that had ended in time.
- **Cause.** Parts waited through starts of any length, and an overdue timer fired before the exit was collected.
- **Fix.** Parts go back before they age, even during a start, and the next batch is as small as the next part, so that halving goes on. The timer spares a program that has exited.
- **Test.** `TestChildrenThatComeAndGoCostNoTry` and `TestFinishedWorkIsKept`.
