# 2461. A script outlives the killed writer of its restart file

A write in place counts as whole once it has rested for a second while its job ran on. So a torn file is saved if its writer is killed, or a write fails for any reason but a full disk, and the script ignores that. So is the first part of a file that is closed, and appended to over a second later.

The worker sees the same events as for a whole write, and a process's ending is told only to its parent. The one sure fix is to save only renamed files. Programs that cannot rename would then never resume, nor would a script that ends with `echo $step > state`. So writes in place stay. The program has then left the same torn file that it would resume from without Shardline. The [gaps that could be closed](../checks/breaking-saves.md#torn-states) are.

The case is `bugs/cases/2461_script_outlives_a_killed_writer.py`.
