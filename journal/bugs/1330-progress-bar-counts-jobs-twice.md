# 1330. The progress bar counted jobs twice

- **Found by.** `test_a_terminal_gets_a_progress_bar`, on a busy machine.
- **How it showed.** A campaign of 50 jobs ended at 58/58.
- **Cause.** Each step added the larger of the fall in jobs left and the rise in jobs finished here. Those are not counted at one instant, so a job could be in both, a step apart.
- **Fix.** The bar shows the larger of the two totals.
- **Test.** `test_the_bar_counts_a_job_once_although_its_two_counts_are_out_of_step`.
