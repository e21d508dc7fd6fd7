# 670. A small node passes its memory on a busy machine

- **Found by** `server.TestLargeWritesOverHTTPKeepASmallNodeNearItsMemory`, while the other packages' tests ran. A node with `--memory 128MiB` peaked at 174 MiB, where bug 473's case allows 160. It usually peaks at 129 to 136.
- **Cause.** Not traced. Go's limit is soft, so a collector that is short of processors may fall behind. The leaders' shares also do not follow the node's one account yet.
- **The test** keeps its bound and its load. It has left `make test`, where it passed or failed by luck, and the case runs it beside busy loops. That case has not been run yet.
