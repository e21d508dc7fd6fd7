# 909. After two recoveries at once, both halves serve

- **Found by.** A reading of the journal.
- **How it showed.** Two sites recovered within one period of 4 s. Once their link was back, a tuple was taken on both.
- **Cause.** Both had the same generation, and only a later one stopped a node.
- **Fix.** Between equal generations, the higher `State.Founding` goes on. The other side keeps its folders. The branch's ID would not do, since a plain copy of a recovered cluster has another ID and the same generation, and must not stop its original.
- **Test.** `TestOfTwoRecoveriesAtOneInstantAcrossAPartitionOnlyOneGoesOn`.
