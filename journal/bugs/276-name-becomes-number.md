# 276. The name 4E46 became a number if its job printed no score

- **Found by** the tester of the later fixes of logs and scripts.
- **How it showed.** A script that prints one property a line stored 4e+46.
- **Cause.** A line's role came only from a plain word in the cell before, and from its number. Without the score's line, the name's line took the score's role.
- **Fix.** A role is all the program's own words in the line, the line's place among those with the same words, and how many those are. Four characters or more that are spelled like the job's string never become a number. See [reading-columns.md](../workers/reading-columns.md).
- **Test.** `worker.TestEachJobGetsWhatItsScriptMeantOrFailsForAMissingScore`.
- **Cost.** A score that is spelled like its job's name fails the try if it is that long, or its line has words that the worker has not seen together.
- **Later.** A line is now [read by itself](../workers/reading-columns.md), and a cell with two readings needs `--results`. The tests of package `worker/results` replace those above.
