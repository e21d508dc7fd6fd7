# 1454. A wait over HTTP misses an announced job

- **Found by.** A tester of announced results.
- **How it showed.** A script's HTTP `wait` for the job that its slot had just written ended, though nobody had run it.
- **Cause.** A wait ignored announcements.
- **Fix.** Over HTTP it first waits for those that match any of its stages. A wait on the binary protocol does so too. Python and the command line did not show the bug, since they also count the jobs.
- **Test.** `TestAnnouncedResults`, "wait", and `gateway.TestAWaitLooksOnlyOnceNoJobIsAnnounced`.
