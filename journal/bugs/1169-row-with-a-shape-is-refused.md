# 1169. A row with a field called `shape` is refused

- **Found by.** A tester of the fixes of futures.
- **How it showed.** `out_many` refused a dataclass, or raised `TypeError`.
- **Cause.** Bug 922's fix took every `shape` for an array's.
- **Fix.** Only a tuple counts as that.
- **Test.** `test_a_row_may_have_a_field_called_shape`.
