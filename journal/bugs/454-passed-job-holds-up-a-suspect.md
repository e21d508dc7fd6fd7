# 454. A job that a pool had finished still counted as running, and held up the process's suspects

- **Found by** a tester.
- **How it showed.** Two threads passed their loops' jobs to a pool. A job with two losses then ran only after 600 s, though the pool was idle.
- **Cause.** A passed job ends in its copy, so the original leaves the neighbours only when it is freed. A waiting loop's `for` variable kept it. A passed suspect held up the other threads in the same way.
- **Fix.** A job that waits for its turn looks once a second for jobs that were pickled, forked or asked for their ID, and that only a waiting `for` still has. They leave, as they would after `del job`.
- **Wrong guess.** A job could leave when it is pickled. But a suspect would then run beside the pool's other jobs, and the loop's claims would no longer be marked as shared.
- **Left for [479](479-mapped-job-holds-up-a-suspect.md).** A passed job that the program itself kept, as in a list, counted as running until it was freed.
- **Test.** `test_a_job_that_was_passed_on_holds_up_nobody_once_the_program_lets_go` in `test_loops.py`.
- **Cost.** While a job waits for its turn, each such look may search the heap.
