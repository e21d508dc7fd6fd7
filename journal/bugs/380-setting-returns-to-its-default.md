# 380. Jobs ran with a thread-local default that the program had changed

- **Found by.** A tester of the fixes of Python's children.
- **How it showed.** The program set 310, and all 20 jobs ran at 300.
- **Cause.** A function that connects again also sets its defaults again, and nothing compared them with the program's.
- **Fix.** Once it has connected, values that differ are put back, and the job runs again. If only the set-up writes one, jobs fail with its name, since it may as well belong to the connection. See [the design](../python-children.md#connections).
- **Test.** `test_no_job_runs_with_a_default_that_the_program_has_changed`.
- **Cost.** A child's first job runs twice if it keeps a counter or a cache beside its connection. A function that keeps a session's ID or a time there is refused if the program has tried it first.
