# 3764. On a slow link, a worker with one read and a maximum age starts no job

- **Found by** the tester of the fix of 3623. Release 0.6 does not have it.
- **How it shows.** At a steady round trip of 2.2 s and with `--max-age 20s`, no job started in a minute, and the log said nothing.
- **Cause.** A late read is made three times, which outlasts the quarter of the age for which a job may wait. So the job goes back each time.
- **Why it is open.** The job could start with its last answer when no further round fits. But one late answer would then start it with an old parameter, which is the wrong answer of 3623. The loop would have to remember that its link is always slow. This was reasoned, not built.
- **Case.** `bugs/reported/left/3764_a_slow_link_starts_no_job_with_a_read.py`.
