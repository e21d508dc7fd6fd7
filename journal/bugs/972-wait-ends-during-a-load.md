# 972. `wait` ends during a load

- **Found by.** The tester of files.
- **How it showed.** Workers left after `--abandon` beside a running load, after the load of another part, and while 200,000 files were opened.
- **Cause.** The marker began after the listing and ended before the writing. `Abandon` removed every marker, and a marker named its input by the first file and a count.
- **Fix.** A loader has one beating marker from before its listing to its end, and a record of all its paths. `Abandon` spares live loaders and their plans. A dead marker goes once a load has read all its files that still exist. Pipes and other hosts' files must also match by fingerprint, or share a plan. Once plans cover all the rows, the marker says so, and any load may remove it, since the plans' own markers then hold `wait`.
- **Test.** `TestMarkers`, `TestWhichMarkersAPipeSupersedes` and `abandonSparesARunningLoad`.
- **Cost.** A load makes a few more requests, and a rerun waits 3 s for a beat also after a kill during the writing. A pipe that was killed while it was checked needs `--abandon` if its rerun starts differently. One that was killed before its first byte is still replaced by any pipe.
