# 1526. A copied flag loses the names of its empty and combined members

- **Found by.** The tester of the clients.
- **How it showed.** `Role(3).name` was `DONOR|ACCEPTOR` and not `BOTH`.
- **Cause.** cloudpickle lists members by iteration, which leaves those out.
- **Fix.** They are taken from `__members__`.
- **Test.** `test_every_way_gives_the_program_s_own_result`, with "a flag's combined members".
