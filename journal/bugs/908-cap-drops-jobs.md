# 908. A bag of jobs accepts a cap

- **Found by.** A reading of the journal, and the testers of wide bags and of groups, caps and values.
- **How it showed.** A cap was accepted beside a first claim, after the claimed parts had closed, or after a release. It then dropped jobs.
- **Cause.** `HasJobs` guessed from present claims and display tallies, only the present span was asked, and nothing stopped a claim between the question and the cap.
- **Fix.** From version 5, a first claim leaves a lasting mark, and every shard logs `BarClaims` before the catalog records a cap (`machine/job_bags.go`). The gateway lifts the bar if the cap is refused. A bar never lapses, since the catalog may record the cap at any later time.
- **Test.** `raceCapAndClaim` in `sim.TestCappedBags`.
- **Cost.** Setting a cap needs all shards. If its gateway dies, claims may be refused until `--keep all`, which their error names. Its bound on the marks caused bug 1113.
