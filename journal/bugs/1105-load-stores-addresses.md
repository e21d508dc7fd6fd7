# 1105. load stores addresses

- **Found by.** A tester of the clients.
- **How it showed.** A Polars column of objects was loaded as their addresses, and DuckDB's BIGNUM as its inner bytes.
- **Cause.** Both reach Arrow as extensions of a binary type, which were read as bytes.
- **Fix.** Objects and opaque bytes are types that no field holds. Other extensions, such as UUIDs, still give bytes.
- **Test.** `test_load_refuses_a_column_whose_bytes_are_private`.
