# 479. A finished job that `imap` or `map` still refers to holds up a suspect

- **Found by** the tester of the fix of 454. Release 0.2 has it too.
- **How it shows.** Two threads each map a pool over a `jobs` loop. A job with two losses then waits, by the code for ten minutes, although the pools are idle. The variable of a loop that has ended does the same.
- **Cause.** A passed job ends in its copy, so the original counts as running until it is freed. The standard library keeps the last one in a tuple of its own.
- **Attempt.** [454](../bugs/454-passed-job-holds-up-a-suspect.md) frees the jobs that only a waiting `for` has, and rejects freeing each job when it is pickled. The rest needs the process to learn that the claim has ended elsewhere, which was not tried.
