# 989. A long out_many succeeds across an emptying

- **Found by.** A tester of the other testers' leads.
- **How it showed.** The call returned, and the emptied space had only its later tuples.
- **Cause.** Each request named the space anew.
- **Fix.** Later requests use the first one's space ID, so the call raises `OutcomeUnknown`.
- **Test.** `test_a_long_out_many_stays_in_the_space_of_its_first_request`.
