# 460. A formula behind a semicolon is not guarded

- **Found by.** The tester of the promises that had no case.
- **How it showed.** `t,"x;=1+1;y"` became a formula in LibreOffice 7.4 with `;` as the only separator.
- **Cause.** Only the start of a text was guarded, and a reader with another separator starts cells inside it.
- **Fix.** An apostrophe goes before `=` behind such a separator or a line break, and before `+`, `-` or `@` if the cell could call or refer to something. Text that is spelled as SMARTS is exempt, and `load` takes the apostrophes off. Three earlier attempts were undone. Guarding every sign changed `[N;+0;H1]` and `1.5;-2.0`. Guarding only `=` changed `C!@;=C` and left the other signs open. Quoting every text guarded nothing. A refusal cannot serve a drain, whose tuples have left the space.
- **Test.** `TestAFormulaBehindAnotherSeparatorIsGuarded` and `TestGuardedTextLoadsBack`. No real spreadsheet was tried with this fix.
- **Cost.** Other readers see the apostrophe, also in a line such as `- item (old)`. Plain arithmetic such as `x;-1+2` is still worked out. A text drain that 0.4 left unfinished may set aside copies of such rows.
