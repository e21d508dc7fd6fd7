# 224. `wait` hung after a killed load had been run again

- **Found by.** The tester of the fixes to files.
- **How it showed.** The first load's marker stayed if its process was not yet reaped, if it had read a short pipe on another host, or if 0.2 had made it.
- **Cause.** `kill(pid, 0)` succeeds for a zombie. A pipe had no fingerprint before 4 KiB. A marker of 0.2 names no process. A second run without rows removed no marker at all.
- **Fix.** A zombie has ended. A pipe's fingerprint covers what it has given and says how much, and the marker is renewed as soon as the first bytes arrive. Markers of 0.2 go by their path, as they did then. Every load that succeeds clears markers.
- **Test.** `loader.TestWhichMarkersAPipeSupersedes`, `TestLoads/no_rows`.
- **Cost.** A loader on another machine that is silent for 3 s cannot be told from a dead one. If another pipe's load starts with all that it has read, which may be nothing, its marker is gone until its next beat.
