# 459. A Python scan went on in the new space after `space empty`

- **Found by** a tester.
- **How it showed.** One scan gave 11,658 tuples of the old space and then all 100,000 of the new, with no error. A directed scan raised `Invalid` in place of `NoSpace`.
- **Cause.** `Scan` asked for each page by the space's name, so a page took the ID that another call of the client had looked up meanwhile. The fix of bug 109 had mended only HTTP.
- **Fix.** Later pages carry the first page's ID. `scan` and `parked` share this code in both APIs.
- **Elsewhere.** Python's `requeue`, `move` and `cancel`, and Go's `Requeue` and `Cancel`, sent each batch by name, and so went on among the next campaign's jobs. They now keep the first request's ID.
  Go's `ScanPage` mixed two spaces too. Its cursor now carries the ID as HTTP's does (`wire/cursor.go`), and a cursor without one still works.
  By reading, Python's `held`, Go's `Scan`, `Held` and `Move`, and the commands' bulk removal already kept the ID.
- **Left as it is.** Each request of a long Python `out_many` goes by name, as separate calls would. So do the searches of one `top`, and Python's look at the records of loads before a move.
- **Tests.** `test_a_scan_stays_in_the_space_that_it_began_in` and `test_later_batches_stay_in_the_first_ones_space` in `test_operations.py`;
  `TestAPagedScanStaysInTheSpaceThatItBeganIn` and `TestLaterBatchesStayInTheFirstOnesSpace` in `ops_test.go`.
- **Cost.** Nine more bytes in a cursor of `ScanPage`.
