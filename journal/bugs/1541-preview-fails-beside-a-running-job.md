# 1541. The dashboard's preview fails while a job runs

- **Found by.** The tester of the operator's tools.
- **How it showed.** A pattern without a match got an error about JSON once any job had been claimed for 4 s.
- **Cause.** The preview decoded the longest jobs of a bag as bytes, but HTTP prints them as JSON.
- **Fix.** It skips them, as it does the oldest ones.
- **Test.** `TestAPreviewAdvisesBesideARunningJob`.
