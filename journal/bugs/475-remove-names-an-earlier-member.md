# 475. `node remove ADDR` succeeded for an earlier member, while the node that had moved there stayed

- **Found by** the tester of untraced leads, from a random run of the operator's tools. Release 0.2 has it too.
- **How it showed.** A node moved to a removed member's address, and died before the catalog had noted that. The command exited with 0, and six of eight shards still counted on the node.
- **Cause.** An address that no present member has names the former one, so that the command can be repeated.
- **Fix.** That is refused while a member with replicas is silent, since nobody can tell where that one last ran. The refusal names both.
- **Test.** `operator.TestAFormerNodesAddressIsRefusedWhileASilentNodeMayHaveMovedThere`.
- **Cost.** Beside another dead node, a finished removal can be repeated only by its ID.
