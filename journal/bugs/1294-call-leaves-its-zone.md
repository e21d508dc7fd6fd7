# 1294. A call leaves its time zone and temporary folder

- **Found by.** A tester of the fixes of futures.
- **How it showed.** Another executor's call was 9 hours off, and got a deleted folder.
- **Cause.** The environment was restored, but not what libraries had derived from it.
- **Fix.** The zone, the temporary folder and the umask are restored too.
- **Test.** `test_a_call_leaves_nothing_in_its_process`.
