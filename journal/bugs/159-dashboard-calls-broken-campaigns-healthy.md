# 159. The dashboard showed a failing or hung campaign as healthy

- **Found by.** The tester of the dashboard.
- **How it showed.** A green "running" while every job failed or every worker hung, no state for a fourth campaign, "finished" for a stage that was still being fed, and a time left without a majority.
- **Cause.** Green was what remained when no warning applied, and each warning needed something that could be missing. Failures that cost no try never reached the leader's count. An error was hidden after a minute. A stall needed 30 s of the open page's history.
- **Fix.** Green needs evidence: a finish that the page has seen. The leader counts jobs that are passed over, and keeps an error until a job has finished. Failures and finishes are compared over the same steps. Claims that are all overdue warn at once. Rows show the same state as cards. An empty campaign is not "finished" while another in its space runs, and partial counts give no rate.
- **Tests.** The first five in `internal/server/dashboard/misleading_test.go`, and `TestALostMajorityIsNamed`, all in a real browser.
- **Cost.** The page cannot know which campaign feeds which, so of two unrelated ones in a space, the first to end says "empty while other jobs run" until the second does. Before cluster version 3, failures that cost no try are still not counted.
