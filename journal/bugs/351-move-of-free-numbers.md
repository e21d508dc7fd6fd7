# 351. A move of the jobs 700 to 999 was refused because the new space had had 0 to 9

- **Found by** the tester of the last fixes of files and workers.
- **How it showed.** `move` exited with 2.
- **Cause.** Bug 299's fix compared and recorded whole loads, whichever of their jobs moved.
- **Fix.** A move is refused only if a match has one of the shared numbers. It records the numbers that its pattern allows and the new space has not had, so no two records of a space overlap. Later loads still count on from the whole load's end.
- **Tests.** "free numbers" in `cli.TestNoMoveGivesTwoRowsOneNumber`, and `test_a_move_of_numbers_that_are_free_in_the_new_space`.
- **Cost.** A count for each overlap. A move that picks jobs by another field reserves all the free numbers of their load, as does any move into a space with 64 such records.
