# 3097. One backup with a fast clock prunes the history

**Found by** a tester who followed up suspicions from reading the code.

**How it showed.** A command that ran two days ahead removed five of six instants, and later ones were dated after it.

**Cause.** The command's clock alone dated the instant, and no later instant went back from that.

**Fix.** The nodes send their clocks when they freeze. The instant gets a time on which most clocks agree within a minute, and is refused if there is none. An instant that is far ahead no longer dates the next. If most clocks are wrong alike, nothing can tell.

**Tests.** `backup.TestAWrongClockNeitherPrunesNorMisdates`.
