"""Sends a function to a new interpreter, so that it gives the program's own result or is refused.

A child imports the program's modules from the program's text, and its script up to the guard. What
no import makes again, such as a notebook's variables, is pickled with cloudpickle. Of the imported
variables that the function may reach, the constants get the program's values, and the others are
compared with the program's.

| Module | Runs in | Its job |
|---|---|---|
| `program` | the program | Tells its modules from libraries, and has their texts. |
| `text` | the program | Finds the guard, the imports and the statements that change something. |
| `bytecode` | both | Finds what a function's code refers to. |
| `reach` | the program | Follows that to the variables and the libraries that it may use. |
| `changes` | the program | Finds the changes to libraries that no child would repeat. |
| `parcel` | the program | Pickles a value, with a manifest of all that it needs. |
| `objects`, `exceptions` | both | Mend or refuse what plain pickling would get wrong. |
| `digests` | both | Sum up a value, so that two processes can compare it. |
| `caches` | both | Reads the entries of cached functions. |
| `settings` | both | Carries the known settings of libraries. |
| `importer` | a child | Imports the program's text, and refuses statements that must not repeat. |
| `receiver` | a child | Opens parcels, and compares variables. |
"""
