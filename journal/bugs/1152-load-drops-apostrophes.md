# 1152. `load` drops apostrophes from other programs' files

- **Found by.** The tester of the fixes to files.
- **How it showed.** `['C','=','O']` in a TSV file loaded as `['C',=','O']`.
- **Cause.** The fix of 460 took its guard off every quoted cell of any file. No release had it.
- **Fix.** That fix is undone, so [460](460-formula-behind-a-semicolon.md) is open again. It needs both hostile text and a wrong separator, while this changed ordinary data in silence.
- **Test.** `TestTheInsideOfATextIsNeverChanged`.
