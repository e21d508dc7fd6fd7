# 433. A remark such as `rt` made a first row a header again

- **Found by** the tester of the fixes of moves and files.
- **How it showed.** `load` dropped the first row `aspirin,rt` unasked, and likewise with `OUT_OF_MEMORY`, `walltime` or `variable`.
- **Cause.** The fix of 411 added some 500 words, and any one of them proved a header. Among so many, some are also remarks. To take those out one by one would never end.
- **Fix.** The short list still proves a header with one word. The long lists need two cells of the row, or its only one. A column named `lipids` no longer counts as a list of IDs.
- **Test.** `tabular.TestOneLikelyNameMakesNoHeader`. In `TestOrdinaryHeadersNeedNoFlag`, `T,P` now stands above two columns of numbers, since above text it has one likely name.
- **Cost.** `herb,yield` is asked about, since it is built as `aspirin,rt` is. A row of two such words, as `sugar,rt`, is still taken for a header, as in 0.2: that is [456](../open/456-first-row-of-column-words.md).
