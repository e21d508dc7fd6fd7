# 3190. Smaller faults of the dashboard

- **Found by** the tester of the dashboard.
- **How it showed.** A fourth notice was dropped, two counts of workers disagreed, plots sloped across an outage, a first job was among the scores, and "Start a worker" stood beside a worker with the wrong tag.
- **Cause.** Lists were cut in silence, one label had two meanings, and the page used neither its failed refreshes nor its fleets there.
- **Fix.** It shows eight notices of a kind and counts the rest. The card says "Workers with jobs". Lines end at a failed refresh. A bag named `job` or `jobs` is no score. Beside connected workers, the hint is about their pattern and tag.
- **Tests.** `TestWorkersThatCannotStartAreAllShown`, `TestANewUserIsNotMisled` and `TestARestartOfAllNodesIsNoJobsLengthAndNoIdleTime`.
- **Limits.** A lone job of another name is still plotted until it is claimed, since nothing tells it from a score.
