# 45. A file that was saved again, or renamed and then grown, loaded all its jobs twice

- **Found by.** A trial as a chemist would use it, and a tester who followed others' leads.
- **How it showed.** `0.5` for `0.50`, another order of columns, or a new file name made every row a second job.
- **Cause.** Rows were known by their text and place, and a plan could be extended only under its first file name.
- **Fix.** Rows are known by the fields that they become, and any plan that a file starts with is its base. See [the design](../files/load-exactly-once.md#rows-by-their-values). A load reads its files three times instead of twice. `TestFiles/killed_pipe` loaded the same three rows twice by accident, and now uses others.
- **Test.** `loader.TestEachRowOfALibraryBecomesOneJob`, `loader.TestLoads/release` and `/swapped_headers`.
