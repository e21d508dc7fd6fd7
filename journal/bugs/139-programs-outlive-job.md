# 139. Children and their programs outlive their job or their supervisor

**Found by** a trial of other systems' public bug reports, and the tester of the Python client.

**How it showed.** Programs under `timeout` ran on after every ending. A child outlived a killed supervisor that had forked a pool.

**Cause.** Only the child's process group was killed, and only when a pipe closed, which the pool kept open.

**Fix.** Each child leads a session, whose members and their descendants are killed. The template does that when its parent has gone, whatever keeps the pipe
open.

**Test.** Python's `test_a_job_s_programs_end_with_it_in_any_group`, `test_the_loop_outlives_its_template`.

**Cost.** A scan of `/proc` when a child ends. Jobs have no controlling terminal. A program that made its own session outlives a crash of its child, as a daemon
does.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
