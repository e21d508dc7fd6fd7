# 982. A stopped folder load cannot be completed, or blocks `wait` for good

- **Found by.** The tester of files.
- **How it showed.** After a bad file was removed, the rerun left the first marker. Files of one name and first row were refused as versions of each other.
- **Cause.** A marker went by the first file and the number of arguments. Only the same run's plans excused a resemblance.
- **Fix.** Markers follow the rule of bug 972. A plan that another file of the command starts with is no earlier version. Before `--file-by-file` refuses a file for that, it checks the files to come.
- **Test.** `TestMarkers` and `TestAStoppedLoadOfFilesThatStartAlikeIsCompleted`.
