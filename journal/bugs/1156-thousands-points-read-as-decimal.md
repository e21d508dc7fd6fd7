# 1156. Points that may mark thousands are read as decimal

- **Found by.** The tester of the fixes to files.
- **How it showed.** In a TSV file, `1.200` and `35.000` beside `7` loaded as 1.2 and 35.0 without a word.
- **Cause.** A point was decimal unless some column proved a decimal comma.
- **Fix.** A file split by tabs or semicolons is refused if nothing proves a mark, and a column has both a number without a point and one with a point that ends in 0. A program that pads decimals pads them all. Refusing every column of three decimals would refuse ordinary masses, so `1.234` beside `7` is still a fraction, and the manual now says so.
- **Test.** `TestPaddedPointsBesideWholeNumbersAreInDoubt`.
- **Cost.** Such a file needs `--decimal`.
