# 3016. A job without a save gets no copy from a worker with another tag

- **Found by.** A tester of long jobs.
- **How it showed.** After a change of code, a job stayed with its frozen worker for ever.
- **Cause.** The shard compared the copy's tag with the first run's, and not with the save's.
- **Fix.** Only the save's tag counts. A job whose save no idle worker may resume now also goes last among a scout's offers, where it had kept others from their copies. Such a job still stays with a hung worker until a worker with its tag comes, or somebody takes it back.
- **Tests.** The script "a copy needs both workers' consent, and only a save's tag counts", and `scout.TestAJobThatNoTakerMayCopyHoldsUpNoOther`.
