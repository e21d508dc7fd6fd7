# 928. Half a job is stored after a signal to its group

- **Found by.** Readings of the manual's history and of the journal.
- **How it showed.** Scripts trapped a SIGTERM to their groups and exited with 0. The worker's signal came 3 s later, or reached only a Python handler that set `stop_event`. All four jobs were stored with half their results.
- **Cause.** The worker went only by time, and Python passed on a mere notice.
- **Fix.** A script has [a witness](../late-stops.md#a-witness-that-never-runs), and an outside SIGTERM, SIGINT or SIGHUP to its group is an interruption. While `space.work` runs, Python stops the worker before it calls the program's own handler. Both cases pass.
- **Test.** `TestASignalToAProgramsGroup` and `test_sigterm_stops_the_worker_although_the_programs_handler_only_gives_notice`.
- **Cost.** About 20 ms and one process ID for each script.

Only the grace protects in these cases, as in [387](387-signal-later-than-the-grace.md):

- On macOS, where tracing is forbidden, for persistent children, and while all scripts take under 0.1 s.
- The sender has exited before the script does, as `pkill` may. It cannot then be told from the script's own subshell.
- In Python, no call of `work` runs on the main thread, which alone may change a handler.
