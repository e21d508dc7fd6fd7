# 1370. A patch by a `partial` is missed

- **Found by.** The tester of the clients.
- **How it showed.** A call ran the library's own function.
- **Cause.** Only a bare function was known as the program's.
- **Fix.** Partials, bound methods and properties are unwrapped.
- **Test.** `test_a_patch_arrives_from_a_base_class_or_inside_a_wrapper`.
