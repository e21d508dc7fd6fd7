# 1581. `jobs(keep_going=True)` succeeds although an emptying took its job

- **Found by.** A tester, as a lead.
- **How it showed.** A loop with `until_done` logged the loss and ended as done, while `work` failed.
- **Cause.** `keep_going` swallowed the `NoSpace` of the job's end, and the next claim took the loop for an idle one.
- **Fix.** With `until_done`, the block raises that `NoSpace`, as its finish does without `keep_going`.
- **Test.** `test_a_loop_that_keeps_going_fails_if_an_emptying_takes_its_job`.
