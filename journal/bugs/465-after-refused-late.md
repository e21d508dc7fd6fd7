# 465. Under cluster version 1, Python refused `after=` only when the campaign was over

- **Found by** a tester, shortly before release 0.3. Release 0.2 has it too.
- **How it showed.** With one node of 0.1, `wait(after=)` blocked while a stage had a job, and `jobs(after=)` ran jobs. `VersionMismatch` came at the end.
- **Cause.** The engine checked the version only when the wait's reply came.
- **Fix.** A wait with stages, and a claim that such a wait would end, go through the check before sending, which first asks the node for the version. The check of the reply stays, since a client that is not yet bound may resend a wait to another cluster.
- **Test.** `test_after_is_refused_at_once_under_cluster_version_1`.
- **Cost.** Under version 1, such a loop runs no job, where it ran some and then failed.
