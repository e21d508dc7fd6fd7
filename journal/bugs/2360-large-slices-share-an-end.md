# 2360. Two slices of a large table share their end, and its job runs twice

- **Found by.** A trial of the refusal of overlapping loads.
- **How it showed.** Rows 0 to 1,000,000 and then 1,000,000 to 1,000,099 stored one job twice, without a word.
- **Cause.** Above 250,000 rows a load [keeps a sample](../files/overlapping-loads.md), and of its two ends it knew only the first.
- **Fix.** At first a plan also remembered its last row. Now it remembers [every row](2362-large-loads-share-a-few-rows.md).
- **Test.** `TestEveryRowOfALargeLoadIsRemembered`.
