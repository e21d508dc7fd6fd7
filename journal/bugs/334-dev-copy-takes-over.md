# 334. A copy of a `dev` folder took over its original, if another node had joined

**Found by** the second tester of the operator's tools.

**How it showed.** A trial in a copy of the folder took the stopped original's place, and its `space empty` deleted the tuples on the added node.

**Cause.** Since the fix of 218, `dev` silently left such nodes in their cluster, as is right after a move. It did so even while it could see the original folder.

**Fix.** If other nodes hold replicas and the original folder is still in its place, `dev` refuses the copy and changes nothing. It says how to make a trial, and how to move.

**Test.** `cli.TestDataFolders`, in "a copy of part of a cluster".

**Cost.** For such a move, the original must first be removed or renamed.
