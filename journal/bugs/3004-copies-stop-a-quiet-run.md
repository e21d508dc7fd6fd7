# 3004. Copies stop healthy runs in a phase without saves

- **Found by.** A tester of long jobs.
- **How it showed.** Jobs of 43 s took 66 to 121 s, and no first run finished.
- **Cause.** Each copy saved what it had loaded, which counted as progress. The next copy then replaced the first run.
- **Fix.** The same bytes change nothing, and a silent copy is replaced while the first run stays. A copy's first state also waits for its second, since many programs put a date into it. See [the design](../jobs/a-copy-only-helps.md).
- **Tests.** The script "the same bytes stop no run", `sim.TestSickFleet` with the planted bug `further-copy-replaces-the-holder`, and `progress.TestACopysFirstStateAndThoseOfARunThatHasSucceededLeaveOnlyIfAskedFor`.
