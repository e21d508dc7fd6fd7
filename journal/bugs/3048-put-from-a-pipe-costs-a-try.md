# 3048. A put from a pipe cost a try after an outage

- **Found by** the tester who audited long faults.
- **How it showed.** All nodes were frozen for 35 s during `shardline value put -`, which then exited with 2.
- **Cause.** The cluster gives a silent put up, and a pipe cannot be read again. The error was `no_value`, which counts as the job's fault.
- **Fix.** That error is now `unavailable`, and the worker is told of it.
- **Tests.** `TestAPutThatTheClusterGivesUpCostsNoTry` in `test`, and `test_a_put_from_a_pipe_that_is_given_up_is_an_outage`.
- **Cost.** The job runs again. Keeping a copy of the pipe on disk would avoid that, at a cost to every put.
