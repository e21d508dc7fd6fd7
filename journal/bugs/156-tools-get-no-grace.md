# 156. A script's tools were killed without their two seconds

**Found by** the tester of the connectors.

**How it showed.** A tool under `score=$(tool)` never got the 0.3 s that it needed after SIGTERM.

**Cause.** The shell died at SIGTERM, and the worker then killed its group at once.

**Fix.** After a stop or a failure, the worker signals the session once, and kills it only when no member runs or two seconds have passed (`awaitSession`). Zombies do not count.

**Tests.** `cli.TestWorkStops`.

**Cost.** A stopped or failed job goes back up to two seconds later if a tool ignores SIGTERM.
