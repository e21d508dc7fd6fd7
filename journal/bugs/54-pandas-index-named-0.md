# 54. `load` dropped a pandas index whose name is 0

- **Found by.** The reviewer of the clients.
- **How it showed.** The jobs lacked their IDs.
- **Cause.** The name was tested for truth.
- **Fix.** It is compared with `None`.
- **Test.** `test_a_pandas_index_may_be_named_0` in Python.
