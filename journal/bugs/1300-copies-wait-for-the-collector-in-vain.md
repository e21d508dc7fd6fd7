# 1300. A small node that receives replicas collects garbage without a pause

- **Found by.** A trace of the fault check. It is one cause of bug 171, and came with the fix of [1021](1021-small-node-passes-its-memory.md).
- **How it showed.** During drains and repairs, a node with 128 MiB held each piece of a copy for the full 400 ms, and ran 12 to 19 collections a second in place of 4, for up to 15 s. That took most of a core.
- **Cause.** A large message waited, and started one collection after another, until the heap was under Go's usual limit of 67 MiB. The live heap and its overhead alone were above that, so no wait could help.
- **Fix.** The limit leaves room above the part of the heap that lasts. That floor rises slowly, and not while clients' large writes are being held. A peer's message or a table starts only one collection.
- **Cost.** Large writes on a node whose lasting heap is near the limit may take it 16 MiB further.
- **Test.** `server.TestLargeMessagesDoNotWaitForAHeapThatNoCollectionFrees`.
