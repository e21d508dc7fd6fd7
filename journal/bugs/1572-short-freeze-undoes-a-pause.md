# 1572. A setting that was given up during a short freeze undoes a later one

- **Found by.** The fix to [1434](../bugs/1434-unread-setting-undoes-later-pause.md), whose limit this is.
- **How it showed.** Fifty HTTP callers hung up on an unpause at a node that was frozen for 0.3 s, and the bag was then paused through another. At the 36th freeze it gave a job. With one caller, 158 freezes showed nothing.
- **Cause.** The node reads the request before the hang-up, and allows time for that only after a gap of over half a second.
- **Fix.** A setting names the version that its caller has read, and the timer is gone. See [versions of settings](../requests/versions-of-settings.md).
- **Test.** `sim.TestADelayedSettingUndoesNoLaterOne`, `httpapi.TestASettingNamesTheVersionThatItsCallerHasRead`.
