# 491. `node remove ADDR` could remove a node that had left that address

- **Found by** the fixer of bug 480, in seed 480126 of the simulation. It has not been shown on real processes.
- **How it showed.** A node moved, and an empty one took its old address. A removal of that address took out the node that had moved, which was up and not drained.
- **Cause.** The command reads the members from the catalog, and then a status, whose addresses it prefers. The status came from another node, which was cut off and had an old copy of the catalog.
- **Fix.** `node remove` and `node drain` refuse an address, and say to try again, if the status has a silent node there that the catalog has elsewhere, or lacks a member that the catalog has there.
- **Test.** `operator.TestAStatusFromANodeThatLagsDoesNotDecideWhoHasAnAddress`.
- **Cost.** Such a command must be repeated.
