# 1564. A limited `jobs` loop succeeds although a job in its pool later writes another

At its limit, a loop waits at most 10 s for the jobs that its program still has. With a maximum age, it waits less unless another thread or task has entered one. It misses what they write after that.

Waiting without a bound was the first fix of 1211, and hung `Pool.map`. Doing so only for jobs that have begun would hang too, since one may wait for what the program does after its loop. Raising `Unfinished` was bug 1211 itself.

A trial waited without a bound for jobs that another thread had entered. A job that wrote another after 12 s then raised `Unfinished`. But a job that waited for the end of its loop held that loop until its own timeout, so it was not kept.
