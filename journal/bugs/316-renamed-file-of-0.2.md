# 316. A table that 0.2 had loaded loaded twice once it was saved under another name, or piped

**Found by** the tester of the core.

**How it showed.** With `0.5` for `0.50`, 100 rows made 200 jobs.

**Cause.** Plans of 0.2 have only hashes of their rows' text, and bug 229's refusal went by the file's name.

**Fix.** While a name has such plans, the first row of a new file is hashed in the usual spellings: 0 to 20 decimals, exponents, either decimal mark, the cases of a bool,
the words for a missing value, and both orders of the columns. If one is such a plan's first row, the file is refused. Loading the original again teaches the history its values, and ends the doubt.
Refusing every file with as many rows was rejected, since a library's parts usually are of one size.

A hash cannot be turned back into values. So a first row that 0.2 read in a spelling outside those, such as `+.5`, is recognised only under its file's name.

**Tests.** `loader.TestLoads/renamed`. The fix of [388](388-spellings-of-02.md) has since replaced the search with a refusal.

**Cost.** Up to about 270,000 hashes for each file, and only beside plans of earlier releases. A different file that begins with such a plan's first row needs `--again`, or that original.
