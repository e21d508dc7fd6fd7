# 2460. Results that are still in a buffer at a save

The worker refuses a save once the job has printed, since a resumed run would not print that again. It cannot see what waits in the buffer of the program, or of a filter such as `sed`. The case stores 5 of 10 results, and nothing says so.

Python's own buffer is [covered](../checks/breaking-saves.md#results-in-a-buffer), when the script has a restart file or runs `shardline save` itself.

No general fix is known. A buffer is the program's memory, like a list of results that it has left out of its state. A terminal in place of the pipe would make the last program of a pipeline flush each line, but none before it, and would make others print colours.

The case is `bugs/cases/2460_results_wait_in_a_filter.py`.
