# 1188. The libraries sleep through a short lease

- **Found by.** A tester of the core.
- **How it showed.** After several short connections, live workers lost claims with a lease of 1 s.
- **Cause.** The pause before a reconnection grew to 2 s, whatever the client held.
- **Fix.** In Go and Python, it is at most a quarter of the shortest lease that the client has used.
- **Test.** `session.TestNoPauseBeforeAReconnectionOutlastsALease` and `test_no_pause_outlasts_a_lease`.
