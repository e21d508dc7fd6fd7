# 319. A lone child's successor read the rest of a killed job's reply

- **Found by.** The tester of clients and connectors.
- **How it showed.** After one time limit, all 20 later results were another job's.
- **Cause.** A connection on which the peer had spoken last counted as owing nothing, which is false between two parts of a reply.
- **Fix.** A successor keeps a TCP connection only if its counters are as the last whole job left them. If three jobs in a row then fail on a closed one, `work` stops and says why. See [the design](../python/python-children.md#after-a-crash).
- **Test.** `test_a_lone_child_s_successor_has_the_connection_unless_the_dead_job_used_it`, `test_a_worker_that_a_crash_has_cut_off_stops_and_parks_nothing`.
- **Cost.** A lone child makes a few system calls after each job for each inherited TCP connection. A job that dies after a complete exchange costs the connection too, which is open bug 320.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
