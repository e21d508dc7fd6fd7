# 1153. An export changes the coordinates of a CXSMILES

- **Found by.** The tester of the fixes to files.
- **How it showed.** Other readers got `;'-1.3,0.2,)|` for `;-1.3,0.2,)|`.
- **Cause.** The fix of 460 took a sign and a later `|` for a formula. No release had it.
- **Fix.** That fix is undone, as for [1152](1152-load-drops-apostrophes.md). One more exemption would have left other notations changed.
- **Test.** `TestTheInsideOfATextIsNeverChanged`.
