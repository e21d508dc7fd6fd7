# 1587. A class is no longer registered as a `Sequence`

- **Found by.** The tester of the clients.
- **How it showed.** After `Sequence.register(Chain)`, `isinstance` was false in a child.
- **Cause.** The registry belongs to the library's class, which is not copied.
- **Fix.** A copied class is registered again as a sequence, mapping or set.
- **Test.** `test_every_way_gives_the_program_s_own_result`, with "a class that is registered as a sequence".
- **Limit.** [1589](1589-registered-class-of-a-library.md).
