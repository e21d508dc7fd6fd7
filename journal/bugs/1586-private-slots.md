# 1586. A class with private slots cannot be rebuilt

- **Found by.** The tester of the clients.
- **How it showed.** A child failed to read a class with `"__mass"` among its `__slots__`.
- **Cause.** cloudpickle drops a slot's descriptor by its listed name, which Python has mangled.
- **Fix.** The copy drops all of the class's own slot descriptors.
- **Test.** `test_every_way_gives_the_program_s_own_result`, with "private slots".
