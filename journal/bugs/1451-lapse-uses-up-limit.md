# 1451. A lapse uses up the limit

- **Found by.** A tester of announced results.
- **How it showed.** After a node's pause of 4.5 s, `work --limit 2` exited with 0, with one job finished and none failed.
- **Cause.** The job that went back when an announcement lapsed was counted as run.
- **Fix.** It counts as not started.
- **Test.** `TestAnnouncedResults`, "a lapse within a limit".
