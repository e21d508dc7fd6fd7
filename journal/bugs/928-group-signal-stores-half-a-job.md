# 928. Half a job is stored after a signal to its group

- **Found by.** Readings of the manual's history and of the journal.
- **How it showed.** Scripts trapped a SIGTERM to their groups and exited with 0. The worker's signal came 3 s later, or reached only a Python handler that set `stop_event`. All four jobs were stored with half their results.
- **Cause.** The worker goes only by time, and Python passed on a mere notice.
- **Fixed.** While `space.work` runs on the main thread, Python stops the worker before it calls the program's own handler. `test_sigterm_stops_the_worker_although_the_programs_handler_only_gives_notice` shows that.
- **Fixed on Linux.** Each script's and each persistent child's group has [a forked witness](../workers/late-stops.md#a-forked-witness), and a stop from outside is an interruption. The cases pass, and `TestASignalToAProgramsGroup` shows it.
- **Fixed everywhere.** A program used to run without its witness on macOS, and under a tight limit on processes. Now the worker stops if a witness cannot start. On macOS the witness is `cat` on a socket, which the signal kills. Go cannot learn a signal's sender there, so a script's own `kill 0` counts too. `TestAnEchoSeesOnlySignalsToStop` runs that witness, but so far only on Linux.

A [traced witness](../workers/late-stops.md#a-witness-that-never-runs) in each script's group passed the case, and was undone. It missed any sender that exited before the script did, such as `kill`. A tester also showed that it broke workers which 0.4 ran well:

| Where | What happened |
|---|---|
| `ptrace` fails | Each job left a zombie, until the worker could start none. |
| A filter kills callers of `ptrace` | The worker died at its first job. |
| Under a limit of processes | Slots that had fitted ended the worker. |
| The worker is killed | Its witnesses dumped core. |
| A script waits until it is alone in its group | It never ended. |

The forked witness has none of the first four. Any witness in the group has the last, which is accepted as less bad than a wrong result. Such a script needs `--signal-grace 0`.
