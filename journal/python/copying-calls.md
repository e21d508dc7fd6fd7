# Copying a call

The copier that this describes was replaced by [importing and comparing](import-and-compare.md).

**The problem.** Futures had a writer and a reader of their own, which lacked the settings, placeholders and refusals of `space.work`. A child also serves call after call, from any program. Bugs 942 to 949, 960 and 990 all came from these two facts.

**The rule.** A call is one copy of the program at `submit`, and leaves nothing behind on either side.

| Question | Choice | What else was considered |
|---|---|---|
| One pickle or two? | The arguments continue the function's pickle, with its memo. | One pickle would store a shared model once for each call. |
| And if `map`'s argument is an object that the function holds? | The function is copied again, if the iterable is lazy and the object's fingerprint has changed. | At first it never was, so a generator that changed such an object sent its old value. Then it always was, which is quadratic (1148). |
| Where do settings go? | In a compressed header, which both sides cache. Each is unpickled only once its library is loaded, and written only if it differs. Those that hold the program's objects follow the arguments. | A prototype without caches, which wrote all settings for each call, was ten times slower. |
| Which variables of libraries? | Those that the program's source assigns, and its own functions that a search finds there. | `work` sends every public number and text. In a call those would store keys, and tell a worker with a GPU that it has none. |
| And without a source? | `python -c` is read from its arguments. Assignments typed at Python's plain prompt are missed. | Sending every value that the code names was tried. Under pytest it made `submit(int)` larger than 32 KiB. |
| What if a library's import changes a setting? | The child notes that, and repeats it for the calls that may import the library. | A plain restore would make the second call differ from the first. |
| A lost setter of a library that the call does not name? | Its import is refused. If an earlier call has loaded it, the call goes to a new child, which takes over a second. | Refusing at once would refuse `abs` for a notebook's `seaborn.set_theme()`. |
| Native objects that no error would name? | They are refused at a `TypeError`, caught or not, in code whose variables lead to one. | Refusing them first, as `work` does after `setup`, broke a function that makes its own. Refusing them after the call broke one that never used them (1143). |
| A global generator that the program has seeded? | The call's seed is a hash of the generator's state and a count of calls. | A refusal broke scikit-learn (1142). A copy of the state gives all calls the same numbers. Drawing the seed would change the program's own numbers. |

## The cost

These are 5,000 empty calls on one child and one node, all on three cores of a busy machine. Each figure is from one run.

| Program and argument | Calls a second before | After | Program's µs a call | Child's µs a call |
|---|--:|--:|---|---|
| Bare, a number | 14,100 | 6,200 | 32, then 97 | 45, then 140 |
| Bare, a list | 8,300 | 4,600 | 107, then 197 | 61, then 138 |
| With NumPy, pandas and scikit-learn, a number | 8,300 | 4,300 | 51, then 202 | 61, then 163 |
| The same, a list | 6,100 | 3,100 | 141, then 301 | 53, then 143 |

Both sides now read every known setting for each call. The first `submit` of a function also searches the libraries.
