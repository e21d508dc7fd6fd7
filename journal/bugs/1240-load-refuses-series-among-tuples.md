# 1240. Python's `load` refuses Series that are mixed with tuples

- **Found by.** A tester's lead on the fix of 1106.
- **How it showed.** Such rows gave "the file mixes objects and arrays". Release 0.4 took both as sequences.
- **Cause.** That fix sent a labelled Series as an object, and tuples still as arrays.
- **Fix.** All rows get the first one's form, and the first Series gives the order of the columns. Int labels still count for nothing, since a sorted Series has them out of order on purpose.
- **Test.** `test_load_takes_series_among_tuples`.
