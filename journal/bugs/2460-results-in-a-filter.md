# 2460. Results that waited in a filter were missing after a resume

- **Found by** a tester of saves.
- **How it showed.** A script printed through `sed` and saved. Its resumed run stored 5 of 10 results.
- **Cause.** The worker refuses a save after results, but saw only those that had reached its pipe.
- **Fix.** On Linux it also refuses a save while a filter stands before that pipe. The review's sketch took every process that reads a pipe for one, which would have refused `seq 9 | while read`, `echo input | program` and `program | tee log`. So the pipe must still have its writer, and its reader must have no children and not be `tee`. The first version dropped a restart file for good if a passing `held | grep -q` met its look, so such a version is now offered again.
- **Test.** `cli.TestCaptures`, "no save behind a filter".
- **What is left** is [a program's own buffer](../open/2460-results-in-a-buffer.md).
