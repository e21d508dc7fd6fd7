# A child imports the program, and compares

Children [no longer import the program](nothing-runs-twice.md), since that repeated its writes.

## The problem

The copier of 0.5 rebuilt the user's modules from their variables, so that none of their code ran twice. It had to imitate class creation, undo each call of a future, and stand placeholders in for what it could not copy. Eleven of 39 open bugs were its own, and its last fixes each made another. It also refused what every pool accepts, such as a module with a connection at its top.

## The options

A review ran two sets of programs. Each cell is right / loud / silently wrong.

| Way | 51 programs fitted to the copier | 24 ordinary ones |
|---|---|---|
| The copier | 51 / 0 / 0 | 15 / 6 / 3 |
| Plain cloudpickle | 11 / 17 / 23 | 12 / 1 / 11 |
| `multiprocessing` with spawn | 44 / 2 / 5 | 11 / 2 / 11 |
| A prototype that imports and compares | 43 / 8 / 0 | 17 / 6 / 1 |

Only the last is seldom silent, so it was built. `test_copies_agree.py` now runs both sets and some thirty more, with their state above the guard, under it, and in a script without one. None is silently wrong, and the test names each refusal. They were written beside the code, so they are no blind sample.

## A blind sample

A tester who had read only the guide and the page on futures wrote 79 programs. Most ran plainly, through `work` and through an executor.

| Outcome | At first | After the fixes |
|---|--:|--:|
| Equal | 34 | 36 |
| Refused by name | 32 | 42 |
| An error of a library, as in 0.5 (absl's flags were not parsed) | 1 | 1 |
| Silently wrong | 12 | 0 |

The twelve are bugs 2321 to 2324. The fix of 2321 knows only the usual forms, so other programs of that kind still go wrong (2320).

Of the first 61 programs, 28 were refused, and 25 of those gave the right result in 0.5. Four act above the guard, and two depend on the order of a set or on `__subclasses__`. The other 19 are ordinary. Most change under the guard what was made above it, as by `model.fit`, `dropna(inplace=True)` or `args.scale += 1`. Copying such a variable of the script would accept many of them. It was not built, since a `setup` that repeats the change, as the refusal advises, would then make it twice.

## Where it differs from the prototype

| The prototype | What was wrong | Now |
|---|---|---|
| Finds what is reached by the words of the source. | Any word such as `results` refused a program. | It follows bytecode and live values. Words count only beside `eval`, `query` and their like. |
| Starts a new child when anything in a call's header differs. | A loop over a parameter, or a second function, restarted the child for each call. | A child belongs to a program and its `setup`. Constants and settings are applied as they change. |
| Compares after `setup`. | A `setup` that fills a table was refused. | A variable must be equal before it or after it. |
| Refuses every generator in reach. | scikit-learn's fitted `MLPRegressor` holds one that `predict` never uses. | A child compares each generator's state after a job. |
| Compares the bytes of code. | They depend on what else the file imports, so a cut script differs. | It compares instructions without that padding. |
| Pickles everything for each call, 1,170 a second. | It was a fifth as fast as the copier. | A parcel of constants and functions is kept while each is the same object. |
| Gives each function its own closure. | A `setup` could not share a `nonlocal` with its function. | Cells are shared, and a later parcel refers to what an earlier one holds. |

A pickled constant is fresh in each call, and an imported one is set only when the program changes it. Treating both in the second way was the first plan. But a flag that says "loaded" would then outlive its table, which is a fresh copy.

## Speed

These are calls a second on one node with two children, on four cores of a busy machine. Each is the mean of two alternating runs, with NumPy and pandas imported.

| Calls | 0.5 | Now |
|---|--:|--:|
| `submit` of an empty function | 5,400 | 7,500 |
| `map` | 8,100 | 9,300 |
| A function that reads a dict | 1,800 | 2,500 |
| A new lambda each time | 2,200 | 2,600 |
| A list as the argument | 2,900 | 7,200 |

The first version was up to a quarter slower than 0.5. Reading pandas's options took half of a `submit`, so their tree is now compared and not flattened.

## A slot stays with its program

Handing a stranger's call back does not help, since the slot rests for a second and then claims that call again. So a child writes the call to the back of the queue, while its own program has had a call within the time that the child took to start, and for at most ten times as long. After that it answers `skip` with `last`, and the slot's next child runs the call at once. A call that has failed before is never moved, since that would reset its tries.

Two programs that each mapped 300 calls of 20 ms on two shared processes took 7.5 s, against 7.8 s in 0.5. The worst case is two programs that each wait for one call at a time: 300 calls each took 31 s, against 20 s in 0.5 and 3 s for one alone. The machine was too busy for more exact figures. A process for each program under one slot would end that, but would hold each program's models at once.

## What it cost

The hope was to save 3,000 lines, as the prototype did. About 500 were saved. The rest went into what the prototype left silent or refused: views of arrays, the order of attributes, dropped attributes, finalizers, the program's changes to libraries, and the checks during an import. What has gone for good is the rebuilding of modules, the placeholders, and the undoing of calls.

Seeds are still detected by `_random_origin.py`. Seeds derived from a job's tuple would give equal jobs equal numbers, and seeds derived from its claim would silently ignore the program's seed.
