# 1171. Left-out nodes serve beside a survivor that has moved

- **Found by.** A tester of the operator's tools.
- **How it showed.** Two returning nodes ignored the recovered one at its new address, confirmed outs, and gave out a taken job.
- **Cause.** Only an address in the node's own old catalog counted.
- **Fix.** An address in `--join` counts too, and is asked every second while a partner is down. So does a member at any address, if it is a partner that is down in the node's own branch. A branch whose member was heard in both branches at once is a rehearsal, and stops nobody in that way.
- **Test.** `TestLeftOutNodesServeNothingBesideASurvivorThatHasMoved`, `TestLeftOutNodesFindTheRecoveredClusterThatTheyAreToldToJoin`.
- **Cost.** A recovered clone that first reaches the original cluster while its own original is down stops that cluster until the original is back. Nothing tells it from a survivor that has moved.
