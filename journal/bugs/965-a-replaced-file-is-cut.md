# 965. A replaced file is cut

- **Found by.** The tester of files.
- **How it showed.** A file that was replaced during a folder's load was read up to its old size.
- **Cause.** Each pass opened the path anew and trusted the listed size.
- **Fix.** `openFile` fails with `ErrChanged` for another file.
- **Test.** `TestAFileThatWasReplacedAfterItWasListedIsNotRead`.
