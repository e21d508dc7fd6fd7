# 509. A slow resolver or a dead first address kept a node or a command out

- **How it showed.** With lookups of 5 s, a restarted node was not back in 60 s.
- **Cause.** One short deadline covered the lookup and all of a name's addresses, and each try began both again.
- **Fix.** Nodes and the Go library share `sys/dial`. A lookup outlives its try, and the last answer serves while a new one is slow. Addresses are tried 150 ms apart, and the next try begins at the next one.
- **Rejected.** A longer deadline, which would make every dead node cost more.
- **Test.** Those of `sys/dial`.
