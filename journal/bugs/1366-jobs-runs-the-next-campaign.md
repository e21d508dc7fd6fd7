# 1366. `jobs(until_done=True)` runs the next campaign

- **Found by.** The tester of the clients.
- **How it showed.** After `space empty`, it ran the new jobs.
- **Cause.** It looked the space up again, unlike `work`.
- **Fix.** From its first job on, such a loop keeps its space's ID, and ends when that is gone.
- **Test.** `test_a_loop_that_runs_until_done_leaves_the_next_campaign_alone`.
