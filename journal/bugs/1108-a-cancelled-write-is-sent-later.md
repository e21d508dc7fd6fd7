# 1108. A cancelled write is sent later

- **Found by.** A tester of the clients.
- **How it showed.** Three cancelled calls of `eval` in an outage and one success wrote four tuples.
- **Cause.** `eval` left its thread running, and an abandoned `out` was kept even if it had never been sent.
- **Fix.** `eval` stops its uploads, and an unsent `out` is dropped, as in Go.
- **Test.** `test_a_write_that_is_given_up_in_an_outage_is_never_sent`.
