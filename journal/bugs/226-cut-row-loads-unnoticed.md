# 226. A half-written row became a job unnoticed

- **Found by.** The tester of the fixes to files.
- **How it showed.** With `load < FILE` beside an open writer, and when the cut row was the only new one.
- **Cause.** Writers were looked for under the name `stdin`. A plan of one row did not record that it was unended.
- **Fix.** A descriptor is followed to its file. Every plan records an unended row, which the check of bug 225 makes safe. The property test also showed that a longer file which replaced the one being read counted as its growth; now only the same file can grow.
- **Test.** `loader.TestLoads/redirected`, `TestEachRowOfALibraryBecomesOneJob`.
