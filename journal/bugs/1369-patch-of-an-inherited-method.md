# 1369. A later patch of an inherited method is missed

- **Found by.** The tester of the clients.
- **How it showed.** A call ran the original `PurePath.as_posix`.
- **Cause.** The fix of 1258 looked only at the classes that a call names.
- **Fix.** It looks at their bases too. A class that the call does not name remains a part of [531](../open/531-state-that-a-copy-cannot-see.md).
- **Test.** `test_a_patch_arrives_from_a_base_class_or_inside_a_wrapper`.
