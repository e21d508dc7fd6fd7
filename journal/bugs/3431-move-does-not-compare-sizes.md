# 3431. A move in a bucket deleted its source without comparing sizes

- **Found by** the tester of the fixes to files, as a lead from the code.
- **How it showed.** Only with a mock store that confirms a short copy. The source, which was the only whole copy, was deleted.
- **Cause.** The comparison was dropped when the copy became an upload.
- **Fix.** `Move` compares the sizes again, unless a reader has taken the copy away.
- **Test.** `TestAShortCopyKeepsItsSource` in `storage`.
- **Cost.** Two more requests for each part.
