# 3189. `status` did not show that a worker's program was missing

- **Found by** the tester of worker loops.
- **How it showed.** The worker exited with 2, and `status` showed only waiting jobs.
- **Cause.** Only a loop's last report carried an error, and there was no loop yet.
- **Fix.** A worker that fails before its loop sends such a report itself, for each of its spaces.
- **Tests.** `TestWorkersThatCannotStartAreAllShown`.
