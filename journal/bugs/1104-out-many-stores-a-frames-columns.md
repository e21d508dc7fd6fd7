# 1104. out_many stores a frame's columns

- **Found by.** A tester of the clients.
- **How it showed.** A Polars frame was stored transposed, and a pandas frame stored its labels.
- **Cause.** Each row was checked, but not their container.
- **Fix.** `out_many`, `group` and `finish_many` refuse a frame, and say how to pass its rows.
- **Test.** `test_a_frame_is_not_taken_for_its_rows`.
