# 486. `node remove ADDR` succeeded for a replaced or drained member, while the node that had moved there stayed

- **Found by** the tester of the fix of 475. Release 0.2 has it too.
- **How it showed.** As in [475](475-remove-names-an-earlier-member.md), but the address had once had its disk replaced, or its member was only drained. `node remove` or `node drain` exited with 0, and six of eight shards still counted on the silent node.
- **Cause.** That fix looked for one state of the former member, where what matters is that the command has nothing to wait for.
- **Fix.** An address is refused beside a silent node whenever its member is stopped, is not active and holds nothing.
- **Test.** `operator.TestAFormerNodesAddressIsRefusedWhileASilentNodeMayHaveMovedThere`.
- **Cost.** Beside a dead node, a drained node that was switched off before its removal must be named by its ID.
