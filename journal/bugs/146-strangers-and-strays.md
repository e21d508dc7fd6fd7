# 146. Another cluster, or a stray node, at one address ended or trapped Python clients

- **Found by.** The testers of the Python client and of the operator's tools.
- **How it showed.** In an outage a worker raised `Unauthorized`. After a restore, 9 of 30 new clients never reached the healthy nodes.
- **Cause.** A foreign certificate counted as a refused token, and a client bound itself to the first cluster that greeted it.
- **Fix.** Python follows Go's rules: a stranger's refusal counts only if every address gives one, and a client is bound once a request is answered or a write is sent. The program that `load` and `table` run counts as having been connected.
- **Test.** Python's `test_a_stranger_at_one_address_does_not_end_an_outage`, `test_a_stray_node_that_serves_nothing_does_not_bind_the_client`.
- **Cost.** None.
