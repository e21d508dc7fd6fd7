# 979. path names a deleted file

- **Found by.** The testers of values and of Python.
- **How it showed.** With a full cache, `path` named a file that another fetch had just removed.
- **Cause.** The file's time was set only after the hashing.
- **Fix.** It is set before too, the name is checked afterwards, and a trim looks at the time again just before it removes a file.
- **Test.** `TestATrimSparesAFileOnceItsHashingHasBegun` and `test_path_outlasts_a_removal_during_the_hashing`.
