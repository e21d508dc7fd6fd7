# 1252. A cached model loses the settings that its loader made

The tester of the clients found this cost of giving each call fresh settings. A cache in an installed module outlasts a call, but the precision that its loader set does not. Nothing has been built yet.

| Idea | Doubt |
|---|---|
| End a child whose call has changed a setting | A function that sets one in each call, as the manual advises, would load its model each time. |
| Keep a call's changes for later calls of the same copy of its function | A setting that depends on an argument would leak, and another function with the same cache would still miss it. |
| Run a call again in a new child if it did not repeat an earlier call's change | That is always right, but every such call would run twice. |
| Keep a change only if a library's own code made it while it filled a cache | No cheap way to see that is known. |
