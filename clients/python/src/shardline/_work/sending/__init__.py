"""Sends a function to a new interpreter, so that it gives the program's own result or is refused.

A child runs no statement that the program has run, so it cannot repeat a write. The variables,
functions and classes that the function may reach in the script and in the program's own modules are
pickled with cloudpickle. Libraries are imported. Of their variables that the program has assigned,
the constants get the program's values, and the others are compared with the program's.

| Module | Runs in | Its job |
|---|---|---|
| `program` | the program | Tells its modules from libraries. |
| `text` | the program | Finds the imports, and the statements that change something. |
| `bytecode` | both | Finds what a function's code refers to. |
| `reach` | the program | Follows that to the variables and the libraries that it may use. |
| `changes` | the program | Finds the changes to libraries that no child would repeat. |
| `parcel` | the program | Holds a value's pickle, with a manifest of all that it needs. |
| `pickler`, `definitions` | the program | Make that pickle. |
| `objects`, `exceptions`, `tensors` | both | Mend or refuse what plain pickling would get wrong. |
| `sets` | both | Keeps the program's order in the copy of a set. |
| `traps` | a child | Stands in for the variables that are not copied. |
| `digests` | both | Sum up a value, so that two processes can compare it. |
| `caches` | both | Reads the entries of cached functions. |
| `settings` | both | Carries the known settings of libraries. |
| `log_hooks` | both | Keeps a log filter and a job's variables one object. |
| `log_setup` | a child | Keeps what `setup` has done to the log when new settings come. |
| `importer` | a child | Makes the program's modules, which start empty. |
| `reruns` | both | Says which of them may run again for a library, and checks the result. |
| `receiver` | a child | Opens parcels, and compares the variables of libraries. |
"""
