# 353. No job of an SD file without titles was done

- **Found by** the tester of the last fixes of files and workers.
- **How it showed.** The script printed the number, the blank title and the score, and every job was parked.
- **Cause.** An always blank field is accepted only in a line with all of the job's values, and no line can hold a molecule's text.
- **Fix.** Values with a line break or a tab are not asked for.
- **Test.** `worker.TestABlankTitleMayBeEchoedWithoutTheTextOfItsMolecule`.
- **Cost.** Bug 290's remainder now covers such jobs too. A line that leaves out a value which it could hold still needs `--results`, since it is also the line of a script that finds no score.
- **Later.** A line is now [read by itself](../workers/reading-columns.md), and a cell with two readings needs `--results`. The tests of package `worker/results` replace those above.
