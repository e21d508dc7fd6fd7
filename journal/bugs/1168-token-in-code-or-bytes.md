# 1168. A call stores a token that is in its code or in bytes

- **Found by.** The tester of the fix of bug 990.
- **How it showed.** A function with `connect(token="...")`, or a variable with the token's bytes, put the token where any reader of the space found it.
- **Cause.** Only objects of type `str` were searched, and code is marshalled whole.
- **Fix.** Bytes and each copied function's code are searched too. In a variable they become placeholders, so a module is still sent if the call does not use that part. The finished pickle and its buffers are searched last, which catches whatever else holds those bytes.
- **Cost.** A client with a token reads each call's bytes once or twice more.
- **Not covered.** Another token than the client's, and one that the program has encoded, as in a NumPy array of text, cannot be recognised.
- **Test.** `test_a_call_is_refused_however_it_holds_the_token` and `test_a_module_is_sent_without_the_parts_that_hold_the_token`.
