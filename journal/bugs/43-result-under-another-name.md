# 43. `work` stored a result under another name

**Found by** the reviewer of the clients.

**How it showed.** With `--results '("result", ?string, ?float)' --add done:1`, the line `done<TAB>1` became `("result", "done", 1.0)`.

**Cause.** Each pattern was tried without its name before the line's own name was looked at, and the first pattern that fitted won.

**Fix.** A line that starts with a name from any flag has that name (`worker/cells.go`). All patterns are tried, and the one that changes the fewest cells' types wins. The try fails if two names fit, if two patterns fit equally, or if the name is also a field of the job in output that leaves names out.

**Tests.** `worker.TestALineKeepsItsName`.

**Cost.** A nameless line that fits two shapes now fails.
