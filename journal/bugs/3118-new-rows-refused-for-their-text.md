# 3118. Rows that were all new were refused as already loaded

- **Found by** the tester of inputs.
- **How it showed.** The reverse of some edges, made by swapping the names of two columns, was refused.
- **Cause.** Hashes of the text, which go by the file's own order of columns, counted beside those of the values.
- **Fix.** Text counts only if the two loads have different decimal marks, which is how one row can get other values.
- **Test.** `TestOneRuleForAllLoads/same_text`.
