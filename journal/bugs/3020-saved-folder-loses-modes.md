# 3020. A saved folder lost its modes

- **Found by** a tester of saves.
- **How it showed.** 664 and 775 came back as 644 and 755.
- **Cause.** The worker's umask applied.
- **Fix.** Unpacking sets each file's mode.
- **Test.** `savefile.TestAFileKeepsItsModeWhateverTheUmask`.
