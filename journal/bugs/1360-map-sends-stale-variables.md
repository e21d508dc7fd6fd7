# 1360. `map` sends stale variables of its items

- **Found by.** The tester of the clients.
- **How it showed.** A generator set a variable and yielded an object whose method read it. If the function held that class too, every call got the first value.
- **Cause.** Fingerprints stopped at methods, and left variables out.
- **Fix.** They follow a class to its methods, and a function to the variables and modules that it names.
- **Cost.** Each item reads those variables again. A tester's 200 items with a large one took 20 to 24 s, against 15 s in 0.4.
- **Test.** `test_map_sends_the_variables_that_its_items_read_as_they_were_yielded`.
