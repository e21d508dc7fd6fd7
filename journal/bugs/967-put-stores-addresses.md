# 967. put stores addresses

- **Found by.** A trial as a chemist.
- **How it showed.** `put` of a NumPy array of objects stored eight bytes of pointer for each string.
- **Cause.** Any buffer was cast to bytes.
- **Fix.** A buffer whose format has a pointer is refused, also inside a record.
- **Test.** `test_put_refuses_an_array_of_addresses`.
