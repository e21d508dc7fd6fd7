# 152. `work` as process 1 of a container stalled on zombies

**Found by** trying other systems' public bug reports.

**How it showed.** With a limit of 200 processes, the worker stalled after 180 of 1,000 jobs.

**Cause.** Orphans go to process 1, and the worker waited only for its own programs.

**Fix.** As process 1, `work` runs itself again as a child, passes signals on, collects every process, and exits as the child did (`cli/init.go`). Collecting inside the worker would race with `os/exec` for the programs' exit codes.

**Tests.** `cli.TestWorkAsProcessOneCollectsOrphans`, which skips where a user cannot make a namespace.

**Cost.** One more idle process in such a container.
