# 329. As process 1, `space.work` kept a zombie for each program that a job started with `setsid`

**Found by** the tester of clients and connectors.

**How it showed.** 200 zombies after 200 jobs.

**Cause.** It collected no leader of a session, since the program itself may have started that and want its exit code.

**Fix.** Each child puts its ID into its limit on file locks, which Linux no longer enforces. Descendants inherit that and zombies still show it, so a job's daemons are told from the program's own processes.
Making the template a subreaper was rejected, since spawned children do not descend from it.

**Test.** Python's `test_orphans_are_collected_and_the_programs_own_processes_are_not[setsid]`.

**Cost.** In a job, `ulimit -x` prints a large number in place of `unlimited`.
