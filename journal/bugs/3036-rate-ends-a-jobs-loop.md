# 3036. A slow rate ended Python's `jobs` loop while jobs waited

- **Found by** the tester who tried what the journal admits, and the tester of settings.
- **How it showed.** With a rate slower than `idle_timeout`, the loop returned with four of five jobs waiting.
- **Cause.** It took a claim's time-out for an empty bag.
- **Fix.** It asks by `rdp` whether a job waits, as Go's loop does. A flag in the time-out would not do, since a bag with a rate may also be empty.
- **Tests.** `test_a_loop_is_not_idle_while_a_rate_keeps_jobs_back`.
