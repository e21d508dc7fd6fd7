# 3449. A first run's failure stops its healthy copy

- **Found by.** A tester of the fixes to long jobs.
- **How it showed.** A stalled run crashed 20 s into its copy's last 30 s. The copy was stopped too, and the job began again a step earlier.
- **Cause.** A run that fails [takes back its last write in place](2461-failed-run-takes-back-a-write.md). That is an ordinary save, and a first run's save ends its copy.
- **Open.** A fix was tried and undone, and is kept as [a patch](3449-taking-back-ends-no-copy.patch). The save said that it took one back, and the shard left the copy running from the later state. `saves.pml` with `TAKES_BACK` still models that design.
- **Why it was undone.** A tester showed two worse bugs. If the later state was torn, the copy's own save or taking back stored it again, and a good job was parked (3526). The model has no torn states, and so missed that. The copy's failure also cost a second try (3527). A fix must keep the earlier state until the copy has proved the later one.
- **Case.** `bugs/reported/left/3449_first_runs_failure_stops_its_copy.py`.
