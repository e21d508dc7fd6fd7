# 1120. An inherited cap outlives its source

- **Found by.** A tester of the fixes of wide bags.
- **How it showed.** After a cap was reversed and then lifted, the bag of floats still deleted 17 of 22 sums.
- **Cause.** Bug 1036's fix passed on only the changes that eased a cap.
- **Fix.** Any other change lifts the inherited cap. Passing it on would delete tuples that `--yes` did not count.
- **Test.** `TestNoSumIsDroppedByACapThatHasBeenChanged`.
