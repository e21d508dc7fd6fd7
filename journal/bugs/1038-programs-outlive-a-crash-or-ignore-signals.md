# 1038. A crashed job leaves its program running, and callbacks' programs ignore signals

- **Found by.** A reading of the manual's caveats, and a review of the Python library.
- **How it showed.** A tool in a session of its own ran beside its job's next try. A callback's upload survived SIGTERM.
- **Cause.** Descendants were found through their parents, and a crash cuts that link. Callbacks ran on threads that block all signals.
- **Fix.** The guard notes once a second which sessions descend from each child. After a crash it kills those, and newer ones that carry the child's label. That costs one `getsid` a second for each process of the machine. Callbacks run with the program's mask.
- **Test.** `TestADeadProgramsOrphansAreToldFromItsDaemons`, `test_a_crash_stops_a_job_s_programs_in_other_sessions` and `test_a_callback_s_programs_can_be_signalled`.
