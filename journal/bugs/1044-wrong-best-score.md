# 1044. The best score is the wrong field, or missing

- **Found by.** The tester of the dashboard.
- **How it showed.** The page plotted a molecule's number. It showed no score after a restart, if the first result stayed the best, or beside four scores of other spaces.
- **Cause.** It guessed the field from the types, asked for two writes under one leader, and chose four before it applied the chosen space.
- **Fix.** Both guesses are gone: each number of every single tuple is plotted with its field, and updated ones come first. The space is applied first, and the page says how many it leaves out. So a single parameter is shown too.
- **Test.** `TestAScoreIsShownWholeFromItsFirstWriteAndInItsOwnSpace`.
