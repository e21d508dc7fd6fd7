# 944. `submit` sends the old function

- **Found by.** A trial as a chemist.
- **How it showed.** After a reload or a new variable, a future gave the old result.
- **Cause.** The last copy was reused if its recorded variables were the same.
- **Fix.** Code, defaults, attributes, the names in modules, settings and seeds are compared too.
- **Test.** `test_a_function_that_is_submitted_again_is_as_it_is_now`.
