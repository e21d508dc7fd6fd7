# 1305. A scan asks one empty shard after another

- **Found by.** The fault check. It is one cause of bug 171.
- **How it showed.** `export --drain` of an open pattern took over 5 s to its first take, while a hop took under 0.1 s.
- **Cause.** A drain first scans for one match. With few matches, that was up to 64 hops in a row.
- **Fix.** After an empty shard, a scan probes those ahead all at once, and passes the ones that have answered "none". It never waits for a probe.
- **Test.** `gateway.TestAScanPassesEmptyShardsAllAtOnce`.
