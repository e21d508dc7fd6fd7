# 325. Python's `load` and `table` ignored SHARDLINE_TRUST_LOCAL_USERS

- **Found by.** The tester of clients and connectors.
- **How it showed.** Both were refused, with the advice to set the variable that was set.
- **Cause.** The program gets none of the caller's `SHARDLINE_` variables but those that the client gives it.
- **Fix.** It gives this one too.
- **Test.** `test_the_program_is_told_to_trust_other_users_too`.
- **Cost.** None.
