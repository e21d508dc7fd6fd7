# 291. A worker's first score was stored as text if it was spelled like the name

- **Found by** the tester of admitted remainders.
- **How it showed.** For the job `"6"`, `result 6 poses/a.pdb` stored `"6"`, and `top` named another.
- **Cause.** A line's first value counted as the job's name if nothing else named the job.
- **Fix.** That guess is gone, as is the one for digits that the job has as a number and as a string. The job is handed back at no cost, and the next one settles the column. See [reading-columns.md](../workers/reading-columns.md).
- **Test.** `worker.TestEachJobGetsWhatItsScriptMeantOrFailsForAMissingScore`.
- **Cost.** A worker whose first name has up to three digits runs that job twice, and a campaign of one such job needs `--results`.
- **Later.** A line is now [read by itself](../workers/reading-columns.md), and a cell with two readings needs `--results`. The tests of package `worker/results` replace those above.
