# 479. A finished job that `imap` or `map` still referred to held up a suspect

- **Found by** the tester of the fix of [454](454-passed-job-holds-up-a-suspect.md). Release 0.2 has it too.
- **How it showed.** Two threads each mapped a pool over a `jobs` loop. A job with two losses then waited, by the code for ten minutes, although the pools were idle. The variable of a loop that had ended, or a list of jobs, did the same.
- **Cause.** A passed job ends in its copy, so the original counted as running until it was freed. The standard library keeps the last one in a tuple of its own.
- **Fix.** A job that waits for its turn asks once a second about up to 256 passed jobs that are in its way. It sends a `renew` on each one's own connection, and does not wait for the answer. A job whose claim is gone, or whose client is closed, leaves. One whose `with` block is in this process stays until that ends. The case's last job now runs after under 2 s, with `imap` and with `map`.
- **Test.** `test_a_passed_job_that_the_program_keeps_holds_up_others_only_until_it_ends` in `test_loops.py`. The test of 454 expected a finished job that the program kept to hold up others, which is this bug. It now finishes the job last.
- **Cost.** Those requests, only while a job waits for its turn. A suspect no longer waits for a job that a pool still runs after its claim was taken back or passed its maximum age.
