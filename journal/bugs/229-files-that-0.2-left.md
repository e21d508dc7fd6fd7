# 229. Histories and gzipped drains of 0.2 were misjudged

- **Found by.** The tester of the fixes to files.
- **How it showed.** A file that 0.2 had loaded and a spreadsheet had saved again loaded twice. A gzipped drain of 0.2 ended with a false alarm about foreign bytes.
- **Cause.** Plans of 0.2 know rows only by their text. 0.2 cut gzip members by its number of cores, so a replay gave other bytes.
- **Fix.** A file is refused if only such plans have its name and pattern, none is its start, it is no shorter than the least of them, and it has floats, bools or reordered columns. A gzipped drain of 0.2 deletes what it set aside once the whole file proves to have that text. Set-aside files now bear the drain's ID, so that a later run still names them.
- **Test.** `loader.TestLoads/respelled`, `exporter.TestADrainOfTheReleaseKnowsItsRowsInOtherMembers` and `TestADrainNamesWhatAnEarlierRunSetAside`.
- **Cost.** New rows under a file name that only 0.2 has loaded may need `--again` once. Under another name, or through a pipe, a respelled file of 0.2 is still not recognised.
