# A child runs nothing that the program has run

## The problem

A child [imported the program's modules, and ran its script up to the guard](import-and-compare.md). So it repeated each write there that neither an audit hook nor a list of patterns recognised, and could empty a results file (2320). Release 0.5 had no such loss. Comparing also refused ordinary programs, such as one that fits under the guard a model from above it.

## The options

Each of the 124 programs of `tests/copied_programs.py` ran once through `work`, with its definitions above a guard, and was compared with a plain call. Sixteen were written for this change. The rest were written beside 0.5's copier or beside importing, mostly to break one of them, so they are no sample of what users write.

| Way | Equal | Refused | Error | Wrong | Loss | Equal in 0.5, and not here |
|---|--:|--:|--:|--:|--:|--:|
| Release 0.5 | 92 | 23 | 0 | 9 | 0 | |
| Import the script and the modules | 89 | 33 | 0 | 0 | 2 | 25 |
| Copy the script, and import the modules | 77 | 44 | 1 | 1 | 1 | 33 |
| Copy both, at first (118 programs) | 71 | 43 | 2 | 2 | 0 | |
| **Copy both, with the mends below** | 82 | 42 | 0 | 0 | 0 | 19 |

The third row is [two lines](nothing-runs-twice.patch), and lacks the mends, which would have raised it too. It was the first plan, and is what joblib and Ray do. But it only moves the loss: the same `SDWriter` at the top of a module still empties its file, and "make it in a module" would have been the advice for such an object. It also goes on refusing `config.update(...)` on a module's table, which 0.5's manual allows.

Nothing can tell whether an import writes. A limit on file sizes does not stop a truncation, Landlock and seccomp exist only on Linux and cannot be lifted, and none of them sees a write to a remote database. So only not running it ends the loss. A loaded module now starts empty in a child, and is filled as a notebook's namespace already was. The guard, the list of patterns, the audit hook and the comparison of the program's own variables are gone.

## What copying had to learn

| Program | Before | Now |
|---|---|---|
| A metaclass or `__init_subclass__` | Refused | The hooks are taken off while the class is created, as in 0.5. |
| `field.default is dataclasses.MISSING` | Wrong, behind that refusal | A library's object without state goes by its name. |
| A library that is imported for its effect | Wrong, as in 0.5 | A child imports what the program imports and never names. |
| `pickle.load` of an own class | An error | Such code reaches the script's classes and its modules' variables. |
| A library's function that the program has replaced | Refused | The replacement is copied. |
| A frozen dataclass that holds its instances | Refused | It gets its hash first. |
| A class's attribute that is deleted between two calls | Wrong | The later call deletes it, as it does a variable. |
| A search of a module that passes over a function with a connection | Refused | That function is replaced by one that refuses. |
| A setter that is called through `import *` | Wrong | Refused |

The first search for libraries' objects took `__mp_main__`, the name that `multiprocessing` gives the script, for a library. The case of 947 found that.

## Speed

These are calls of `submit` a second, on one node with two children, on three cores of a busy machine. Each is the median of three alternating runs, which differ by a quarter and sometimes by much more.

| The function | 0.5 | Importing | Copying, at first | Now |
|---|--:|--:|--:|--:|
| Is empty, in the script | 4,500 | 5,100 | | 6,800 |
| Is empty, in a module | 4,200 | 5,400 | | 6,600 |
| Reads a module's dict of 20 numbers | 1,600 | 2,000 | 1,800 | 5,600 |
| Makes an instance of a module's dataclass | 770 | 1,500 | 500 and 1,100 | 3,200 |

Nothing changed for empty functions, so their rows show the noise. Copying a class took 1.3 ms where comparing it took 0.5. So a parcel is now also kept while its classes, and its flat dicts and lists, hold the very same objects. Enums, abstract classes and nested tables are still copied for each call, and were not timed.

## What it costs

- A connection or a fingerprinter at the top of a module is refused again, as in 0.5, and needs `setup`. The guide's example of that was rewritten.
- A model that a future keeps in a module's variable or cache is loaded for each call again, as in 0.5, unless `setup` loads it.
- A library that is configured at the top of a module, by a call that is not taken for a setter, is missed again, as in 0.5 (531).
- Of the 19 programs that 0.5 got right, six depend on the order of a set or of subclasses, and five change a library's insides. Two read a log's buffer, three have classes that hash or restore their own instances, two hold a connection that they can do without, and one has a dict whose keys have become equal. All are refused by name, and the changelog has the step.
- The module of a named function is still imported from the disk.

## A second look

A tester who had read only the manual wrote 45 programs with helper modules, each of which noted every run of its top. Two lacked their libraries (attrs and PyTorch), and one had a slip, and ran only after the fixes. The other 42 ran once as a plain loop, through `work` and through `submit`. Of those, 32 were equal, four were refused as the manual says, five were wrong, and one raised an error. Nine more were written after reading the code, to try the refusals' remedies and a library that imports the program's module. Eleven ran on 0.5 too.

| Bug | Program | Release 0.5 | Found | Now |
|--:|---|---|---|---|
| 2501 | `joblib.load`, `pickle.load` or `numpy.load` of a class in a module that the function does not name | Refused (joblib) | The module ran again, and had its first values | Equal. Other pickles and computed texts are refused. |
| 2502 | A method's cache, whose result the program has changed | Equal | The result was computed anew | Equal |
| 2503 | `vars(module)` | Equal | Another order | Equal |
| 2504 | A future that returns a dataclass with slots | `AttributeError` | The same | Equal |
| 2505 | `setup` assigns `module.GENERATOR`, as the refusal advises | Not tried | Refused for "deep recursion" | Equal |
| 2506 | A library imports from a module that the function uses too | Equal | `ImportError`, from the unfilled copy | Equal, but see 2500 |
| 2500 | A library imports a module of the program | Equal | The module ran again | The same |

This page had said that 0.5 imported a module which only a pickle names. It refused that. A child now knows which modules the program has run, and refuses to run them. Reaching every own module for any `load` was rejected unmeasured, since under pytest that is every test. So only the classes of the modules that the script or the function's modules import are added, which then bring in their modules whole.

Two programs that 0.5 ran are still refused, as the changelog says: a singleton that its class holds, and an enum with its own `__new__`.

## A module that a library imports

A child imports libraries before it fills the copies, so a library cannot have a copy. The first answer counted every such module as a library, and so ran its top again (2500).

| Option | Verdict, by reading; only the last was built |
|---|---|
| Fill the module first, in the function's own pickle | A library that registers itself in the module's table would be in the copy and register again. A name that the library has imported would keep the first call's copy. Both are silently wrong. |
| Fill it from a pickle of its own, when the library asks | The same double registration. A large package that is being edited would travel whole with every call, and one connection in it would refuse them all. |
| Refuse every such module | It refuses the usual case, which is a dependency that was installed from a repository or for editing. |
| **Run it only if that is known to be right** | An installed package lists it among its dependencies, which makes it a library like any other. Or its top has no call and no decorator. Anything else is refused by name. |

The child decides, at the import itself. That also covers two ways that the first answer did not see: a library that imports only a constant, and one that imports inside a function. Release 0.5 ran some of the programs that are now refused, such as one whose settings module calls `getLogger`. A class statement can still run a base's `__init_subclass__`, which is not counted as a call.
