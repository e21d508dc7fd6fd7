# 71. `load`, `table` and child processes needed the first address

- **Found by.** The reviewer of the clients.
- **How it showed.** With one node of three dead, they failed while the client's own calls worked.
- **Cause.** Only a connection knew the addresses that it had learned.
- **Fix.** The client keeps them in memory that its forks share, and gives them to pickles and to the program. The program also gets the connection file, in `SHARDLINE_ADDR_FILE`.
- **Test.** Python's `test_copies_know_the_addresses_that_the_client_has_learned`, `test_a_fork_hears_of_addresses_that_were_learned_after_it_was_made`, `test_the_program_follows_the_connection_file`.
- **Cost.** 16 KiB for each client.
