# 3137. After a cap is corrected, `top` gives the wrong best without its warning

- **Found by.** The tester who ran real chemistry from the manual.
- **How it showed.** After a cap without `--lowest` had been set right, `top --lowest` gave -6.5 where -12.5 had been written.
- **Cause.** Discards under another ranking counted as none.
- **Fix.** What a cap that is no longer in force has discarded counts, for every other ranking, as the best possible value. No format changed.
- **Test.** `httpapi.TestATopWarnsOfDiscardsUnderAnEarlierRanking`.
