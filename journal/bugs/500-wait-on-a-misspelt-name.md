# 500. `shardline wait` succeeded on a misspelt name

- **Found by** a review of the manual.
- **Cause.** Nothing matched, so nothing was waiting or claimed. A script then exported a campaign that was still running.
- **Fix.** The command makes the checks of `work --until-done`, with the same code. It waits 30 s for a first job, and then exits with 1.
- **Left as it is.** The libraries' `wait` and HTTP's end at once if nothing matches. Programs use them for batches that may be empty.
- **Test.** `cli.TestWait`.
- **Cost.** `wait` on a pattern that has had no job takes 30 s, and fails.
