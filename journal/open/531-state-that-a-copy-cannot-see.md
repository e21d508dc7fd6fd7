# 531. A function that is sent by value misses state that no copy can see

A job of `space.work` can give another result than a plain loop, with no refusal, in these cases:

- The program has changed a library's state by a call that is not taken for a setter, and whose effect cannot be read from its code: a native one such as `sys.setswitchinterval`, a method, or one whose result the program uses. That includes changes to a cached object which cannot be copied,
  and set-up code that a job skips because a copied flag says that it has run.
- The job makes a set of texts, or calls a text's `__hash__`, and depends on the order or the number that the program would get.
- A function has called `random.seed` before `import shardline`. That module keeps no record of it, so this is a case of the first kind.
- After its first call, a program has patched a library's function that its calls use but do not name, or a method of a class that they do not name. A search of all libraries is too slow for every call.

**What to avoid:** set libraries up in `setup=`, or name the function as `"module:function"`. Sort a set whose order matters.

## Why it stays

These have no general fix. A call that has stored a setting and one that has only filled a cache leave the same traces, and in native code none at all. A child could get that state from a fork or by running
the program again, and [both are worse](../python-new-interpreters.md). Refusing every program that has called a library would refuse nearly all. A new interpreter cannot be given a running one's random hash key either.

## What was closed

| Way | Fix | Not chosen |
|---|---|---|
| The program called a pure Python library's function for its effect, such as `mimetypes.add_type` | `effects.py` follows the function through its package, and the variables that it assigns or fills are copied. None is if one is no plain data, or if the code may change the process itself. The row "what calls have changed in pure Python libraries" of `test_copies_agree.py` shows it. | Copying every private variable that differs from a fresh import would bring flags that say that native set-up has run. |
| A job drew from a generator that the program had seeded, and then seeded it, which hid the draw | The functions that replace a generator's state first make the check that follows each job. Only a program that has seeded pays for that. | |
| The standard library's native code turned a placeholder down by its type, and the job caught the error | While such a placeholder is in reach, the child looks at every error that is raised (`caught.py`). Errors about buffers do not name a type, so shared memory is refused at the start. | Refusing all of them at the start is simpler. But it stops a method whose object also holds a database connection that only the program uses, which is common. |

The last two have rows in `test_what_cannot_be_copied_is_refused_at_no_cost`.

The case is `bugs/cases/531_library_state_does_not_reach_a_child.py`.
