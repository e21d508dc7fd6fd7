# 72. `space.work` hangs on a child that cannot exit

**Found by** the reviewer of the clients, who wrote none of them.

**How it showed.** 1 of 20 good jobs was done after 40 s.

**Cause.** A retiring child waited for a thread that a job had left, and still counted as ready.

**Fix.** A child says that it is leaving, and is killed 2 s later. One that outlives its kill by 10 s is logged and left behind.

**Test.** Python's `test_a_child_that_cannot_exit_is_replaced`, `test_a_child_that_outlives_its_kill_does_not_hold_up_the_loop`.

**Cost.** None.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
