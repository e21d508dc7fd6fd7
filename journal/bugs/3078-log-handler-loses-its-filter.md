# 3078. A log handler loses its filter

- **Found by.** A tester of Python's functions.
- **How it showed.** No line of any job reached the file. A worker also kept a level or a handler that the program had dropped.
- **Cause.** Only a handler's level and format were sent, and only to a logger without handlers.
- **Fix.** Filters, the names of levels and the factory of records are sent too. A child replaces the handlers that it was given before.
- **Test.** The program "a log handler's filter", and `test_a_worker_drops_the_handler_and_the_level_that_the_program_has_dropped`.
