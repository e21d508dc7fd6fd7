# 937. `--priority` and `--delay` skip a child's groups

- **Found by.** The testers of worker loops, and of groups.
- **How it showed.** Groups and delayed results had priority 0.
- **Cause.** The flags applied only to a schedule that was wholly zero.
- **Fix.** The priority and the delay are filled in separately.
- **Test.** `TestTheFlagsFillInWhatAScheduleLeavesOut`.
