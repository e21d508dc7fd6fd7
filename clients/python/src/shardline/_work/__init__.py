"""`space.work`, which runs on `shardline work --persistent`. See docs/reference/persistent.md.

| Module | Runs in | Its job |
|---|---|---|
| `options` | the program | Checks the arguments, and turns them into the worker's flags. |
| `launcher` | the program | Starts the worker, follows its events, and stops it. |
| `bar` | the program | Shows progress. |
| `task` | both | Carries the function and its `setup` to the children. |
| `sending` | both | Gives a function the program's variables and settings, or refuses it. |
| `randomness` | both | Keeps the global random generators from repeating numbers. |
| `child`, `job`, `batch` | a child | Run one job or batch after another. |
| `imports` | a child | Acts on a library once it has been imported. |
"""
