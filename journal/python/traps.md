# What is not copied is a trap

## The problem

A child got the variables that the function's code seemed to reach, and the others did not exist. So each wrong guess gave a default, or parked every job. One tester found 19 bugs in an hour, about half of them new since 0.5.

**The rule: a guess may choose between a copy and a refusal, but never between a copy and a default.**

| Question | Choice | What else was considered |
|---|---|---|
| What stands for a variable that is not sent? | A trap, in the namespace itself. | A module's `__getattr__` is passed by `globals().get`. |
| And for `is None`? | `None`, `True` and `False` go with the list of names. | At first they were pickled as variables, which halved the rate of calls that cannot reuse their parcel. |
| What does a later call see of an earlier one's variables? | Traps again. Only modules stay. | Leaving them was a default of another kind. |
| Which variables are `setup`'s? | Those that differ after it has run. | Reading its bytecode missed `setattr`, and an assignment that is not reached. |
| Is a variable that `setup` assigns copied too? | If it is small, or if `setup` reads it. Otherwise it is a trap. | Copying always would send a model with each call, if the program has tried its `setup`. |
| When is the function's parcel opened? | After `setup`, without overwriting what that has assigned. | Opening it first gives the same variables, but an alias of a library's variable that `setup` replaces would keep the library's default. |
| A variable that cannot be pickled, and that the code surely uses? | It is refused before any job, unless `setup` has made it. | A trap alone is not enough, since a job may catch the `TypeError` of native code. |
| Namespaces that no module holds? | They get a name from their identity. | cloudpickle gives each pickle its own copy. |
| The order of a set? | [A subclass](copied-sets.md) keeps it. | The analysis of its uses was wrong both ways. Code that asks `type(x) is set` gets a `type` that names the base. Other forms of `is set` are refused. |

## What was not deleted

The plan was to delete every guess too, and to end below the 3,602 lines that `sending` had. It had 4,026, and has about 4,440 after the fixes of 3400 to 3412 and the split of `parcel.py`. The analyses of order and of `setup`, and the bookkeeping of deleted and omitted variables, are gone. But traps, sets, detached namespaces and tensors took more than that, as did some twenty local fixes.

The guesses for `getattr`, `globals`, queries, texts and pickles stay, since they can no longer give a default. [Leaving them out](traps-without-guesses.patch) saves 20 lines, and about as many of their helpers. But 12 of the 160 programs in `copied_programs.py` then no longer pass, among them a query of pandas and each stored model. The next candidates are the comparison of libraries' variables and the modules that a library imports, at some 150 lines each. Deleting the first would let bug 531 grow, and deleting the second would refuse programs that the manual allows.

## Speed

These are the program's microseconds for each `submit` and its result, on one node with one child. The script has NumPy, pandas and 70 global variables. Each is the mean of four alternating runs on four cores of a busy machine, which differ by up to a third.

| The function | 0.6 | Now |
|---|--:|--:|
| Is empty | 112 | 128 |
| Reads a dict of 20 numbers | 119 | 122 |
| Uses a module's dict and dataclass | 127 | 143 |
| Reads a set of texts | 490 | 125 |
| Is a new lambda each time | 364 | 395 |
| Has a dict as its argument | 236 | 217 |
| Uses what `setup` has made | 119 | 119 |

Timed alone, packing a known function takes 35 µs against 37, and a new lambda 90 against 73. Each call also carries the names of the script's variables, 750 bytes here. A flat set now lets a parcel be kept, as a flat dict does.

### On a quiet machine

A first timing had put a round trip at 5.0 to 5.8 ms against 3.4 to 4.7, and blamed this rule. That guess was wrong, since packing such a call takes 0.06 ms, and the host was busy. The profile did show costs in large arguments and new functions: a test of every scalar for NaN, a search of all loggers for each callable object, and the list of flags. Those are cheaper now, and the warning filters are read only when they change.

These are medians of four alternating runs of `call_costs.py` in `clients/python/bench`, on 32 idle cores, in ms. Round trips of one kind differ by up to 2 ms between runs.

| The call | Packing in 0.6 | Now | Round trip in 0.6 | Now |
|---|--:|--:|--:|--:|
| A text | 0.065 | 0.063 | 4.5 | 4.9 |
| A dict | 0.16 | 0.17 | 5.5 | 4.8 |
| A nested global | 0.38 | 0.40 | 5.2 | 5.0 |
| A new lambda | 0.43 | 0.46 | 5.2 | 5.1 |
| 200 callable objects | 4.7 | 5.1 | 11.9 | 11.9 |
| 20,000 dicts | 31 | 35 | 48 | 51 |
| 500,000 floats | 87 | 78 | 122 | 123 |
| An array of 8 MiB | 6.5 | 6.9 | 33 | 29 |

In the same runs `futures.py` gave 5,386 to 6,174 futures a second for 0.6, and now 5,940 to 6,430. Its round trip was 3.7 to 4.9 ms, and is 4.1 to 4.6. Dicts and objects were made cheaper after these runs. On busy cores they then packed about as fast as in 0.6 or faster, and a new lambda stayed 5 to 10% dearer.

## The check

`test_generated_programs.py` crosses seven ways to bind a name, eleven to change it and twelve to read it, in a script, a module, a module from a path, a notebook, `%run` and cProfile. It found that `%run` removes `__name__` from the script's namespace, which the first version then asked a child to compare. `SHARDLINE_SEED` gives other programs.

## Smaller mends

| Program | Before | Now |
|---|---|---|
| A view of a tensor, `torch.from_numpy` of a whole array, or `.grad` | Wrong | Equal |
| A dict whose keys come from `id()` | Wrong | Refused |
| A seeded script whose `setup` builds a PyTorch model | Refused | `setup` draws the program's numbers. That is not done for `random` and NumPy, from which a `setup` often seeds a generator that all children would then share. |
| `cachetools.cached`, `pydantic.validate_call`, a `__getattr__` that reads an attribute | Not rebuilt | Equal |
| `Later` in a `TaskGroup` | Cost a try | Costs none |

Two guesses broke the rule, and are deleted. One took a `set_` or `add_` function that uses its first argument for no setter, which lost what a helper of it stored, and what it did to a library's own object. The other passed over most statements that start with a local variable. Seven small programs got a default from them. Showing that a function keeps nothing would mean following all that it calls, into native code too. So ASE's `add_adsorbate` and NetworkX's `set_edge_attributes` are refused again, as in 0.6, unless the program uses the call's value.

Still open: pint's quantities beside their registry, a `yaml.YAMLObject` and `inspect.getsource` of a class park their jobs. loguru's `logger.add` is refused. A tensor made from part of an array does not share its memory.
