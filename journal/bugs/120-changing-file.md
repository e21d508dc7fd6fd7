# 120. A file that grew or was replaced during a load gave doubled or shortened jobs

- **Found by.** The tester of connectors, and one who followed others' leads.
- **How it showed.** Two overlapping loads doubled 1,500,000 rows. A replaced file's rows went out under the old plan. A half-written line became a job.
- **Cause.** Plans did not collide, a digest was checked only at the last row, and a last line needs no ending.
- **Fix.** All plans of a name take turns. Each batch is checked against the comparing pass before it leaves. An unended last row is left out if the file has grown or is open for writing. A writer on another machine cannot be seen, so the plan also keeps the digest without that row, and the next load goes on from there and names the cut job. A file lease would show all local writers, but NFS refuses leases with the same error.
- **Test.** `loader.TestEachRowOfALibraryBecomesOneJob`, `loader.TestLoads/open_file` and `/cut_row`.
