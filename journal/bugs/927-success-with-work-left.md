# 927. `--until-done` succeeds with work left

- **Found by.** Readings of the manual's history and of the journal, a trial as a chemist, and the tester of worker loops.
- **How it showed.** With `--exit-when-idle` or `--limit`, or with one space whose jobs were late or misspelt, the worker exited with 0 while jobs waited.
- **Cause.** The command cleared those endings without looking at `--until-done`, and `gravity` ranked `ErrNoJobs` below success.
- **Fix.** Those endings give 3, and `Unfinished` in Python. At its limit, a loop first asks whether those were the last jobs. A space without jobs is served while any other runs, and its error is then the worker's. With `SHARDLINE_IDLE`, `workers.sbatch` accepts 3.
- **Test.** `TestAWorkerSucceedsOnlyWhenItsCampaignIsDone`, `TestNoSpacesSuccessHidesAnothersError` and `test_a_limit_does_not_make_a_campaign_done`. A late space takes 30 s, so only its case was run.
