# 1021. A node passes a small `--memory`

- **Found by.** The project's own test, on a busy machine.
- **How it showed.** A node with 128 MiB peaked above the test's 160. With `GOMAXPROCS=32` on four shared cores, 12 nodes peaked at 121 to 175 MiB, with a mean of 151.
- **Cause.** One slow collection let up to 58 MiB in. Large writes waited only once the heap was past Go's limit, which follows a swollen heap upwards, and then for only 0.1 s. HTTP bodies were read and parsed without waiting at all.
- **Fix.** Large frames, messages, tables and now HTTP bodies wait until their next copies fit under the usual limit, and start a collection meanwhile. Waiting for one collection gave 127 to 164 MiB (9 nodes). Waiting for room gave 124 to 155 (12 nodes). Adding HTTP's bodies, a fourth copy and a longer wait for tables gave 114 to 130, with a mean of 122 (15 nodes).
- **Test.** `TestLargeWritesOverHTTPKeepASmallNodeNearItsMemory`, unchanged.
- **Cost.** A run took 9 to 15 s, against 12 to 15 s. On a node that stays at its limit, a write of over 1/256 of `--memory` waits for up to 3 s at each door.
