# 3448. A failing copy's first state overtakes a healthy run

- **Found by.** A tester of the fixes to long jobs.
- **How it showed.** A phase of 40 s was completed three times.
- **Cause.** The flush before a failure sent what the copy had loaded, with a new date, as an ordinary save.
- **Fix.** That state stays [tentative](3440-promoted-copy-keeps-its-first-save.md) when its run ends. It still overtakes if it is waited for, follows a notice or precedes a put, whose value it would otherwise keep.
- **Tests.** `progress.TestACopysEndingDoesNotInsistOnItsFirstStateButAPutDoes`.
