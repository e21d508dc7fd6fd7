# 1812. The manual's scripts hide a failed member of a pipeline

- **Found by.** Other systems' bug reports.
- **How it showed.** A killed member of a pipeline stored 10 in place of 100.
- **Cause.** The scripts ran under `sh` without `pipefail`. Two also ran pipelines inside `$(...)` in a test or an argument, where `set -e` ignores a failure.
- **Fix.** Every script runs under Bash with `set -euo pipefail`, and assigns such output first. The guide says why.
- **Test.** `test_every_shell_script_stops_when_a_member_of_a_pipeline_fails`.
