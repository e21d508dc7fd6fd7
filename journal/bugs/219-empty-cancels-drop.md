# 219. `space empty` cancelled a drop that had begun

**Found by** the tester of the operator's tools, by reading.

**How it showed.** In a test of the catalog, a drop's note was gone after an empty. So the space stayed if the drop's node and client were lost.

**Cause.** The empty wrote its own note over the drop's, and its last step deleted the note.

**Fix.** An empty writes a note only where there is none, and the catalog's leader carries a drop's note over to the space's new ID.

**Tests.** `catalog.TestADropThatHasBegunOutlivesAnEmpty`.

**Cost.** None. The first half needs cluster version 3.
