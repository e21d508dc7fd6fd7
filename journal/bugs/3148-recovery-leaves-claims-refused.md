# 3148. A recovery leaves a bag's claims refused

- **Found by.** The tester of steering in release 0.6.
- **How it showed.** A recovery took back a pending cap, and claims of its bag stayed refused.
- **Cause.** A shard kept its bar, which only a later cap ended.
- **Fix.** A leader lifts a bar once its catalog is past the bar's serial, and has neither an open intent nor a later cap (`leader/caps/orphan_bars.go`, from version 7 on).
- **Test.** `leader.TestABarEndsOnceTheCatalogHasLostItsIntent`.
