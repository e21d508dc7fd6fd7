# 464. A Python client with a slow clock ended after a certificate's renewal

- **Found by** a tester, shortly before release 0.3. Release 0.2 has it too.
- **How it showed.** A connected worker whose clock was 24 h and 12 s slow met a renewal and a restart. Its take ended with `Unauthorized`, which blamed the connection file.
- **Cause.** `_greet` in `_dial.py` took only an expired certificate for an outage. OpenSSL has another code for one that is not valid yet, while Go has one reason for both.
- **Fix.** Both codes are an outage for a client that has connected before.
- **Test.** `test_a_certificate_outside_its_dates_is_an_outage_for_a_client_that_has_connected`.
- **Cost.** None.
