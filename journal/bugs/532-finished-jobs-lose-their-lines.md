# 532. Lines that finished jobs had written to a file were lost

- **Found by** restoring a test of release 0.3, which flushed the program's files after each job.
- **Cause.** A child now opens its files in `setup`, and nothing flushed them. A later crash, time limit or stop lost the buffer, although its jobs counted as done.
- **Fix.** A child flushes the files that it had open after `setup`, before it answers. A flush that fails, fails the job.
- **Test.** `test_lines_that_jobs_write_are_neither_lost_nor_doubled`.
- **Cost.** One pass over a child's objects as it starts.
