# 1564. A limited `jobs` loop succeeds although a job in its pool later writes another

At its limit, a loop waits at most 10 s for the jobs that its program still has. With a maximum age, it waits less unless another thread or task has entered one. It misses what they write after that.

Waiting without a bound was the first fix of 1211, and hung `Pool.map`. Doing so only for jobs that have begun would hang too, since one may wait for what the program does after its loop. Raising `Unfinished` was bug 1211 itself.

A trial waited without a bound for jobs that another thread had entered. A job that wrote another after 12 s then raised `Unfinished`. But a job that waited for the end of its loop held that loop until its own timeout, so it was not kept.

## The fix

The loop counts once at its limit, and raises `Unfinished` while any job is open, also one of its own. This reverses the decision of 1211. A program with a pool leaves `until_done` out, and calls `wait` afterwards. See [the design](../jobs/marks-of-stages.md).

The tests are `test_a_loop_at_its_limit_is_unfinished_while_its_own_jobs_run`.
