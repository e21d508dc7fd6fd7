# 1806. Two loads under one name overlap, and their shared jobs run twice

- **Found by.** A trial as a chemist would use the product.
- **How it showed.** Rows 0 to 999 and then 900 to 1,899 stored 100 jobs twice, without a word.
- **Cause.** A plan remembered its first row and 16 others, and a file counted as its version only if it had a quarter of those.
- **Fix.** [A load remembers its rows](../files/overlapping-loads.md), and one shared row refuses.
- **Test.** `TestOneSharedRowRefusesAFileOfTheSameName`, and `test_rows_that_overlap_an_earlier_load_are_refused`.
