"""`load` and `table`, and running the `shardline` program that they need."""
