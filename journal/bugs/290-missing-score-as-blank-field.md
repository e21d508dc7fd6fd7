# 290. A missing score in a worker's first line was stored as the job's blank field

- **Found by** the tester of admitted remainders.
- **How it showed.** `("result", 8, "", 0.5)` was stored, and the worker exited with 0.
- **Cause.** Bug 256's fix read one line that repeats all of the job's values as an echo.
- **Fix.** No single line decides. The job is handed back at no cost, and the cell is the job's field only once a second job has left it empty too. See [reading-columns.md](../reading-columns.md).
- **Tests.** `worker.TestEachJobGetsWhatItsScriptMeantOrFailsForAMissingScore`, and "two readings" in `cli.TestNoSilentWrongAnswers`.
- **Cost.** A worker whose script echoes a blank field runs one job twice, and a campaign of one such job needs `--results`.
- **Still open.** A script whose first two scores are both missing prints exactly what an echoing script does, so its second result is stored. The worker names that job and exits with 4 once it sees a score.
