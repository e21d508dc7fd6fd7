# 1295. A row whose `shape` is a tuple is refused

- **Found by.** A tester of the fixes of futures.
- **How it showed.** `out_many` refused an iterable record of an image, which 0.4 took.
- **Cause.** Any such attribute counted as the shape of an array.
- **Fix.** It counts only beside `__array__` or `columns`.
- **Test.** `test_a_row_whose_shape_is_a_tuple_is_no_array`.
