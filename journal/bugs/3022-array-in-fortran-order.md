# 3022. An array in Fortran order could not be saved

- **Found by** a tester of Python's functions.
- **How it showed.** `job.save(positions.T)` raised in each try.
- **Cause.** Only a buffer in C's order can be cast to bytes.
- **Fix.** Any other is copied in that order, as `tobytes` does. That holds for `put` too.
- **Test.** `test_an_array_is_saved_in_the_order_of_c_however_it_lies`.
