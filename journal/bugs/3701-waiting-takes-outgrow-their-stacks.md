# 3701. Waiting takes of a busy process had stacks of 8 KiB

- **Found by** CI, where `test.TestTheStackOfAWaitingTakeStaysWithin4KiB/in` failed once with 7.6 KB for each caller.
- **Wrong guess.** Go sizes new stacks by the average that it last saw. But that size was 2 or 4 KiB in all 70 runs, and with 32 threads `In` still took up to 5.7 KB for each caller.
- **Cause.** `In` waited so near the end of its 4 KiB that the runtime's slower paths passed it. How many callers take those depends on the number of threads. The function that waits had 776 bytes of copies in its frame, which it needs only afterwards.
- **Fix.** Those are in a function of their own. With 32 threads, a caller now takes 4.2 to 4.4 KB.
- **Test.** The same one, with the same bound. It now runs in a process of its own with a fixed first size of stacks, so that other tests cannot change what it measures.
