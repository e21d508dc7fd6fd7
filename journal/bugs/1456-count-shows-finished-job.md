# 1456. A script's count shows its slot's last job as claimed

- **Found by.** A tester of announced results.
- **How it showed.** An HTTP `count` of the jobs gave two claimed ones in a worker with one slot. Without the gate, `held` did the same, and `parked list` missed the job that had just failed.
- **Cause.** An announcement covered only what a finish writes, and a failure had none.
- **Fix.** It also covers the job, for which `count` and `held` wait. A failure is announced as if it wrote its job.
- **Test.** `TestAnnouncedResults`, "count of jobs", "held" and "parked". Its "a slot does not idle" relied on the wrong `held`, and now renews the last claim instead.
- **Cost.** Strangers' counts of a script's jobs [wait a second too](1452-strangers-wait-for-results.md). So does the start of another worker with `--until-done`.
