# 411. `load` refused plain tables that 0.2 read rightly

- **Found by.** The tester of clients and connectors.
- **How it showed.** It asked about 27 of 29 headers such as `solvent,yield`, about `JAK2` above `EGFR`, and about 180.159 beside `"0,1"` or `"1,200"`.
- **Cause.** Bug 295's fix knew about 100 names of columns. Any word with a digit above words without counted as a name. Three decimals never counted for a decimal point.
- **Fix.** `tabular/header_words.go` has about five times the names, and knows symbols (`dE`, `DT50`), units and endings (`cmpdname`). Words that may be a remark, such as `salt`, count only above text. An abbreviation that is no usual name is data.
  `"1,200"` beside `950` has a thousands mark if another column has points throughout. `"0,1"` is no sign of decimal commas in a column that is named as a list, such as `atoms`.
- **What is still asked.** `herb,extract` and `aspirin,oops` have one shape, so only knowing a word tells them apart. Taking unknown words for names would drop rows again, also with a long column of numbers below, since a spreadsheet's descending sort puts the one odd row first.
  The 29 headers all load, but they were known when the lists were written. Of 30 more, chosen to be rare, 13 loaded before their words were added.
- **Test.** `tabular.TestOrdinaryHeadersNeedNoFlag`, `TestACommaInACommaFileIsNotTakenForThousands`, and more words in `TestNoWordForANumberMakesARowAHeader`.
- **Cost.** Since [433](433-one-likely-word-made-a-header.md), it takes two of the new words to make a header. Since [477](477-header-of-codes.md), `JAK2` above `EGFR` is asked about again.
