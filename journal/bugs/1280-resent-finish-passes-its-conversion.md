# 1280. A resent finish does not wait for its conversion

- **Found by.** A lead of the tester who checks records of requests, reproduced in a test of the leaders.
- **How it showed.** The copy of a first float's finish was confirmed while 7,232 of 40,000 sums were still ints.
- **Cause.** The finish's outcome was recorded before the conversion added its receipt.
- **Fix.** The record is amended with that receipt.
- **Test.** `TestAResentFinishWaitsForItsConversionToo`.
