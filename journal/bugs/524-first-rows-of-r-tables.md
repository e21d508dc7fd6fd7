# 524. Plain headers needed a flag, and that of a cross table became a job

- **Found by** reading [a fourth set](../files/first-rows.md#a-fourth-set) of public tables.
- **How it showed.** `carat,colour,clarity,certification,price` was refused, though 0.3 read it. The header `,1940,1945` was loaded as a row, as in 0.3.
- **Cause.** A word above text counted for nothing, and so did an empty cell, unless row numbers stood below it.
- **Fix.** Words that are none of their column's categories count towards a header. An empty first cell above cells that all differ makes a doubt, so the file is refused.
- **Tests.** `tabular.TestWordsAboveNumbersAndCategoriesAreAHeader` and `TestAnAbbreviationDoesNotMakeAHeaderData`.
