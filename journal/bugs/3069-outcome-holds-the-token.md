# 3069. A future's outcome can hold the token

- **Found by.** A tester of inputs.
- **How it showed.** A call returned a pickle of its space, and a read-only token found the worker's token in the stored outcome.
- **Cause.** Calls were searched for the token. In outcomes only the clients themselves were replaced.
- **Fix.** A result, an exception with its traceback, and the fields of an `eval` are searched too, and refused.
- **Test.** `test_an_outcome_is_refused_however_it_holds_the_token`.
