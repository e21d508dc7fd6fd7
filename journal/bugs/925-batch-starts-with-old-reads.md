# 925. A batch starts with old parameters

- **Found by.** The tester of worker loops.
- **How it showed.** After a wait for one read, 200 results used a cutoff that had been replaced 6 s before.
- **Cause.** A batch chose its reads once, before it waited.
- **Fix.** Batches and single jobs share `Slot.read`, which looks again after a wait. A job's clock starts after its reads, so its record no longer counts that wait.
- **Test.** `TestAJobThatWaitedForOneReadGetsTheOthersAfresh`.
