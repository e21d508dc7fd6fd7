# 1593. A connected drain that stalls lets its groups go

- **Found by.** A reading of the fix to bug 1231.
- **How it showed.** In the simulation, a last job appeared a minute after a drain's take, which the drain could still undo.
- **Cause.** Gateways renewed only the holds of takes without a name.
- **Fix.** They also renew that of a drain's take, until it is acknowledged or undone, or its connection ends.
- **Test.** `sim.TestADrainHoldsItsMembersGroupsWhileItIsConnected`.
- **Left.** A drain that loses its connection and stalls for a minute is [bug 1161](1161-late-undo-of-a-member.md).
