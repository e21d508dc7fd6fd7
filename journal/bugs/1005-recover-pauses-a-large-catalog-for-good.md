# 1005. `recover` with a large catalog pauses every node for good

- **Found by.** A tester of the operator's tools.
- **How it showed.** With over 3 MiB of catalog, every run failed after it had paused the nodes.
- **Cause.** The order to enter the branch held the whole catalog in base64, which was over a request's limit.
- **Fix.** The order comes in parts. If a node of 0.4 would need that, the run refuses before it pauses anything.
- **Test.** `TestAFullCatalogIsRecovered`. The rig's operator now obeys the limit.
