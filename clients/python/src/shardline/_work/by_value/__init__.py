"""Sends a function to a new interpreter, so that it gives the program's own result or is refused.

None of the program's own code runs again. Its modules are rebuilt from copies of their variables as
they are now, so a script needs no guard and no variable falls back to its default. Libraries are
imported, and then given the program's settings. What cannot be copied becomes a placeholder, whose
first use stops the worker.

| Module | Its job |
|---|---|
| `modules` | Tells the program's modules from libraries. |
| `pickler` | Copies functions, classes and modules, and all that they refer to. |
| `bytecode` | Finds what a function refers to. |
| `objects` | Copies the objects that plain pickling would get wrong. |
| `exceptions` | Copies an exception without its constructor. |
| `rebuild` | Puts all of these together again in a child. |
| `caches` | Reads the values of cached functions. |
| `sets` | Keeps the order of a set. |
| `changes` | Finds the program's statements that change a library. |
| `effects` | Finds the variables that a library's own function changes. |
| `settings` | Carries the settings of libraries. |
| `unsent` | The placeholder. |
"""
