# 358. Children, `load` and `table` first dialled nodes behind a firewall

- **Found by.** The tester of the Python client's fixes.
- **How it showed.** Behind a tunnel, 8 of 8 children got `Unavailable`, and `table` took 1 to 8 s.
- **Cause.** The fix of 71 mixed learned addresses with the given ones, and the first was picked at random.
- **Fix.** A first connection tries the given addresses before the others. The program gets the learned ones apart, in `SHARDLINE_SPARE_ADDR`.
- **Test.** `test_a_copy_begins_with_a_given_address`, `test_the_program_dials_no_learned_address_while_the_given_one_serves`.
- **Cost.** If a given node has gone silent, a copy waits for one handshake before it tries another.
