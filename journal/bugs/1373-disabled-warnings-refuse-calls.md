# 1373. `urllib3.disable_warnings()` gets calls refused

- **Found by.** The tester of the clients.
- **How it showed.** Every call that used `requests` raised `Invalid`.
- **Cause.** Its name made it a setter whose effect is lost, although a call gets the filters that it sets.
- **Fix.** It is among the setters that change only messages.
- **Test.** `test_a_librarys_disabled_warnings_refuse_no_call`.
