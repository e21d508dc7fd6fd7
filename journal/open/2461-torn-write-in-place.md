# 2461. A torn write in place that no failure follows

A write in place counts as whole once it has rested for a second while its job ran on, and [is taken back](../bugs/2461-failed-run-takes-back-a-write.md) if the run then fails. So a torn file stays saved if its writer is killed, the script ignores that, and the machine goes before the script fails. So does a job's very first version, which has none before it.

No fix is possible for that while writes in place are saved. The worker sees the same events as for a whole write, and a process's ending is told only to its parent. Saving only renamed files would keep programs that cannot rename from ever resuming. Dropping a first version would throw away the only checkpoint of any job whose last step fails.

The case is `bugs/cases/2461_script_outlives_a_killed_writer.py`.
