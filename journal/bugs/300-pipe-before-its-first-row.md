# 300. `wait` and workers ended before a pipe without `--as` had given a row

- **Found by.** The tester of admitted remainders.
- **How it showed.** Both exited with 0, and the load's 20 jobs were never run.
- **Cause.** A marker needs the tuples' name, which came only with the first row.
- **Fix.** A load without `--as` starts with a marker whose name is empty, and every wait of the space heeds that. It narrows to one name when two rows agree, since a single row may be a title or a header. A rerun or `--abandon` removes a dead one.
- **Test.** `cli.TestFiles/silent_pipe`.
- **Cost.** A wait asks the markers' shard one more question. A pipe's writer that itself waits in the same space before its second row now needs `--as`, and `load` says so after 5 s. Gateways of 0.2 ignore the new marker.
