# 1132. A whole batch without parameters holds up the rest

- **Found by.** The tester of the worker loops' fixes, as a remnant of 1024.
- **How it showed.** With `--batch 10` and one slot, 12 jobs at the front whose read had no match held up the other 188.
- **Cause.** If no job of a batch was ready, the first waited in its slot, and for ever.
- **Fix.** Such a batch stays claimed beside the slots. It returns to the front when its first job has a match, or after 5 s, since the others' may have come.
- **Test.** `TestWholeBatchesWithoutReadsHoldUpNoOthers` and `TestFewBatchesWaitForTheirReadsAndAllGoBack`.
- **Limit.** A loop keeps 16 such batches, or 64 MiB. More than that at the front still hold up the rest, as one job does in a slot without batches.
  Without a bound, one worker would claim a whole campaign that starts before its parameters. Sending the jobs to the back would lose that campaign's order.
- **Cost.** Each such batch is returned and claimed again every 5 s.
