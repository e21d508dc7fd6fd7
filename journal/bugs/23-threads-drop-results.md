# 23. `job.out` from several threads drops results

**Found by** the reviewer of the clients, who wrote none of them.

**How it showed.** On Python 3.10, 44 of 2,400,000 results of finished jobs were missing.

**Cause.** One thread appended to the list of plain results after another had swapped it out and encoded it.

**Fix.** One lock covers every change to a job's results. A result that is added after the job's finish was sent is refused, where it was dropped.

**Test.** Python's `test_another_thread_may_add_a_result_at_any_line_of_out`, `test_a_result_that_would_miss_the_finish_is_refused`.

**Cost.** 22 calls of `job.out` took 30 µs against 22, in one run on a busy machine.
