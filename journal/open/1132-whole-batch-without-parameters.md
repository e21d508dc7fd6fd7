# 1132. A whole batch without parameters holds up the rest

The tester of the worker loops' fixes found this remnant of 1024. With `--batch 10` and one slot, 12 jobs at the front whose read has no match hold up the other 188.
If no job of a batch is ready, `runBatch` lets the first wait in its slot, as a job does without batches. The case is `bugs/reported/found/1132_whole_batch_without_parameters.py`.

No fix has been tried. Sending such jobs to the back with a delay would free the slot. But a campaign that starts before its parameters would then be claimed and released over and over, lose its order, and never reach `--max-age`.
