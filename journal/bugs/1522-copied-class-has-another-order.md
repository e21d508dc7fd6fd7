# 1522. A copied class has its attributes and subclasses in another order

- **Found by.** The tester of the clients.
- **How it showed.** `vars` of a class was sorted, `__subclasses__` was shuffled, and a class with two bases got the wrong one's attribute.
- **Cause.** cloudpickle sorts attributes, and leaves out those that a base has too. Subclasses were made as the copy met them.
- **Fix.** The attributes follow the program's class. For code that names `__subclasses__`, each subclass has its bases set again in the program's order, which moves it to the end of their lists.
- **Test.** `test_every_way_gives_the_program_s_own_result`, with "the order of attributes", "the order of subclasses" and "an attribute that repeats a base's".
