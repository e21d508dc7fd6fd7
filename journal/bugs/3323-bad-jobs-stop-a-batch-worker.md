# 3323. A run of bad jobs stops a healthy worker with batches

The tester of the clients found that 400 bad jobs in a row made a worker with batches of 64 crawl for three minutes, and then end as broken.

**Cause.** At each job that it passed over, the slot handed the rest of its batch back. So most bad jobs had not failed alone before the last success, and never became known.

**Fix.** The slot runs the rest before it pauses, unless another worker waits for a job. A broken worker therefore keeps a batch for longer. The case now parks all 400 in 11 s.

**Test.** `TestAJobThatFailsAloneKeepsTheRestOfItsBatch`.
