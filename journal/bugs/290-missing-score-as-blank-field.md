# 290. A missing score in a worker's first line was stored as the job's blank field

- **Found by** the tester of admitted remainders.
- **How it showed.** `("result", 8, "", 0.5)` was stored, and the worker exited with 0.
- **Cause.** Bug 256's fix read one line that repeats all of the job's values as an echo.
- **First fix.** The cell counted as the job's field only once a second job had left it empty. A script whose first two scores were missing still had one stored.
- **Fix.** A line is read by itself, and a cell with two readings fails the try unless `--results` declares one. See [reading-columns.md](../workers/reading-columns.md).
- **Tests.** `results.TestAJobIsRefusedOnlyIfACellHasTwoReadings`, and "two readings" in `cli.TestNoSilentWrongAnswers`.
- **Cost.** A script that echoes a blank field between tabs needs `--results`, which the error spells out.
