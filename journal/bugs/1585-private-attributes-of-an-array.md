# 1585. A subclass of `ndarray` loses its private attributes

- **Found by.** The tester of the clients.
- **How it showed.** `grid._unit` had its default in a child.
- **Cause.** The copy took every private attribute for the library's.
- **Fix.** It takes them along if the library's classes can have no attributes.
- **Test.** `test_every_way_gives_the_program_s_own_result`, with "private attributes of an array".
