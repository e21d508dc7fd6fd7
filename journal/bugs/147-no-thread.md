# 147. A Python client closed for good if it could not start a thread

- **Found by.** The tester of the Python client, and the reviewer of the clients.
- **How it showed.** After one second without new threads, a finish raised `Closed`.
- **Cause.** Each attempt to reconnect started a thread.
- **Fix.** One dialing thread lives as long as the connection's own. Advice is ignored while no thread can be started for it.
- **Test.** Python's `test_a_client_reconnects_while_no_thread_can_start`.
- **Cost.** One more idle thread for each client.
