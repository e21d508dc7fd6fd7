# 1026. Children that exit when idle stop their worker

- **Found by.** The tester of worker loops.
- **How it showed.** A worker of several slots exited with 4 after two jobs.
- **Cause.** Every child that left without a job counted against its slot.
- **Fix.** Only children count that are gone within 250 ms of their `ready`, while a job waits for them.
- **Test.** `TestChildrenThatComeAndGoCostNoTry`.
