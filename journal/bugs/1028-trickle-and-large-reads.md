# 1028. A trickle holds a batch back, and a batch copies its reads

- **Found by.** The tester of worker loops.
- **How it showed.** A first job waited for 50 s. A batch of 600 with a read of 900 KB took 2 GiB.
- **Cause.** A late batch claimed for as long as any job came. The whole batch was encoded at once.
- **Fix.** After two late claims, a batch settles for the jobs that are then waiting. Jobs are encoded as the child reads them, and Python's child keeps one copy of each large field.
- **Test.** `TestATrickleOfJobsDoesNotHoldABatchBack`, `TestABatchIsEncodedAsItsChildReadsIt` and `test_a_batch_shares_a_large_read`.
