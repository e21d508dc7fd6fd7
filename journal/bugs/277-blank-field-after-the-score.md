# 277. No job was done if a script printed its score before an always blank field

- **Found by** the tester of the later fixes of logs and scripts.
- **How it showed.** Every job was parked.
- **Cause.** The job's values had to stand side by side, with a number of the program's own, and a blank cell was never evidence.
- **Fix.** The values may stand in any order beside any value of the program's own, and a second job with the same empty cell settles it. See [reading-columns.md](../workers/reading-columns.md).
- **Tests.** `worker.TestEachJobGetsWhatItsScriptMeantOrFailsForAMissingScore`, and "two readings" in `cli.TestNoSilentWrongAnswers`.
- **Cost.** As for bug 290. The finder's campaign of the one job `"12"` still needs `--results`, since its only line is that of bug 254 with a time.
- **Later.** A line is now [read by itself](../workers/reading-columns.md), and a cell with two readings needs `--results`. The tests of package `worker/results` replace those above.
