# 3641. An edited SD file with gaps is loaded twice, if 0.6 has loaded its name

**Found by** the tester of the operator's tools and the connectors.

**How it showed.** The load exited with 0, and 150 molecules, or 3 of a next batch, were jobs twice.

**Cause.** The fix of 3420 chose between the raw and the mended headers only by the plans of 0.6, though later plans go on in the raw reading. The exact comparison then used only the chosen reading.

**Fix.** All plans count in the choice, and the new rows are compared with their namesakes in both readings, which costs such a file one more pass. Keeping every later file of the name raw would have kept 3106 for them. Release 0.6 still loads again what 0.7 has mended, which the guide to upgrading says.

**Test.** `upgrade.TestAnSDFileWithGapsThatRelease06HasLoadedIsNotLoadedAgain`.
