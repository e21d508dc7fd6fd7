# 180. A forked child deleted its parent's `local()` cluster

**Found by** a tester who followed the servers' leads, by reading. It repeated in the test.

**How it showed.** A child of `os.fork` called `sys.exit` inside the block, and the parent's data was gone.

**Cause.** The child unwinds the same `with` block, and also runs the temporary folder's exit handler.

**Fix.** Only the process that started the cluster cleans up, and the folder has no exit handler.

**Test.** `test_a_forked_child_that_leaves_the_block_spares_the_local_cluster`.

**Cost.** None.
