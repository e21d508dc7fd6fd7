# 1434. A setting that a frozen node has not read undoes a later one

- **Found by.** The tester of the fixes to quotas and settings.
- **How it showed.** An HTTP client gave up an unpause at a frozen node, and paused the bag through another. After 5 of 38 freezes, the bag gave jobs.
- **Cause.** The fix to bug 1290 looked for a freeze only since the request had begun, which was after the waking. The ask could then beat the notice of the hang-up.
- **Fix.** The gateway notes gaps between its ticks, and sends no setting within 200 ms after one of over 500 ms.
- **Test.** `gateway.TestASettingThatIsReadAfterAFreezeWaitsForItsCancel`.
- **Limit.** This goes by time. A shorter freeze, or a hang-up that takes longer to be read, still lets the setting run.
- **Replaced.** Release 0.6 has [versions of settings](../requests/versions-of-settings.md) in place of this timer.
