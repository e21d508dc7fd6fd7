# 1029. Puts are given up while they are alive

- **Found by.** The testers of values and of Python.
- **How it showed.** 48 puts on a slow link began again for ever, and Python lost the put of a pipe that paused.
- **Cause.** Keep-alives waited behind 2 MiB for each put. Python sent none while it read.
- **Fix.** A connection has at most 4 MiB of pieces on their way, and a ping shows when they have arrived. Counting unanswered pieces would let one dead shard stop all puts. Python's keep-alives come from the connection's thread.
- **Cost.** One connection puts at most 4 MiB in each round trip. By calculation, parallel puts still need about 170 kB/s.
- **Test.** `TestUploadsWaitForTheLinkButNotForAShard`, `test_parallel_puts_queue_few_pieces_on_a_slow_link` and `test_a_put_is_kept_alive_while_its_pipe_pauses`.
