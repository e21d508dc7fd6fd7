# 2430. The dashboard stopped once a space with workers was emptied

The page keeps a fleet that the nodes have forgotten, so that its plots go on. It kept that fleet without its pattern, and the panel of bags then threw at every refresh, so the page showed old figures until it was reloaded. Emptying the space, or restarting all nodes, was enough.

The fleet now keeps its pattern. `TestThePageTheStatusAndTheMetricsShowOneBill` found it, and failed before the fix.
