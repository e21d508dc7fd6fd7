# 521. A drain that release 0.1 began could not be completed

- **Found by** killing old releases in the middle of loads, drains and a campaign, and going on with the new one.
- **How it showed.** Every rerun exited with 4 and "a tuple must be an array". The batches that had been on their way were in neither the file nor the space.
- **Cause.** The state of 0.1 names no bag, so the takes were repeated with an empty pattern.
- **Fix.** Such a state gets the drain's own pattern, which is what 0.1 took with.
- **Test.** `exporter.TestADrainOfRelease01IsCompleted`. Real drains of 0.1 and 0.2 to CSV, TSV, gzip, JSON Lines and Parquet were each completed with every row once.
