# 3781. A restored site of 0.6 is refused its backup folder through a new node

**Found by** the tester of the servers' fixes. The fix of [3649](3649-rehearsal-takes-over-an-old-history.md) had caused it.

**How it showed.** After an upgrade, `backup --every` exited with 4 through a node that had joined under 0.7, and said that the cluster had been copied. It worked through the older nodes.

**Cause.** The branch that a restored folder founds counts as having no ancestor, which a node tells by the branch's `Version`. A node that joins gets the ancestors, but not that number.

**Fix.** A node that joins gets the same ancestors as a backup does, so none in this case. Sending the `Version` was the first idea, and was dropped: without the founders, it would let the new node tell a founder's original that it has no history of its own to lose.

**Test.** `backup.TestNoNodeOfARestoredClusterNamesAnAncestor`.
