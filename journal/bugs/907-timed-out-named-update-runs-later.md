# 907. A timed-out named update runs later

- **Found by.** The tester of wide bags.
- **How it showed.** A script died while its named add waited for a part. Its next run was told `timeout`, and the add ran when the part came back.
- **Cause.** The repeat's cancel was recorded under its own slot, while the pending update looked at the dead caller's.
- **Fix.** From version 5 on, the cancel of any copy ends an update that has not been sent. The leader serves the live copies again.
- **Test.** `TestTheCancelOfAnyCopyEndsAnUpdateWhoseCallerHasGone`.
