# 370. A rebuilt catalog's only founder doubted itself

**Found by** the tester of the fixes of vouching.

**How it showed.** `node rebuild-catalog` exited with 3, and `status` called a sound node out of date. That node had started from an older disk, and had long caught up.

**Cause.** Each new replica of such a process counted as older, and a sole voter in that state never starts.

**Fix.** A generation names the processes that were chosen to found it. Those cannot have forgotten anything of its group. To excuse every founder would have been wrong:
one whose disk goes back to before the rebuild hears of the generation again, and would found it a second time, in silence.

**Test.** `cluster.TestASoleFounderThatOnceStartedFromAnOlderDiskLeadsTheRebuiltCatalog`.

**Cost.** One more field in the catalog, in version 3.
