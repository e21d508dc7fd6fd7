# 531. A function that is sent by value misses state that no copy can see

A child [runs none of the program's statements](../python/nothing-runs-twice.md). A job or a call can give another result than a plain loop, with no refusal, in these cases:

- The program has changed a library's state by a call that is not taken for a setter: one with another name in native code, a method of an object that a call returned, or one whose result the program uses.
- It names a library outside the function, and that library changes another as it is imported.
- The job makes a set of texts, [also from a copied one](../python/copied-sets.md), or calls a text's `__hash__`, and depends on the order or the number that the program would get.
- A function has called `random.seed` before `import shardline`. That module keeps no record of it.
- The program has patched a library's function under a computed name, and the sent code does not name that function.

**What to avoid:** set libraries up in `setup=`. Sort a set whose order matters.

## Why it stays

These have no general fix. A call that has stored a setting and one that has only filled a cache leave the same traces, and in native code none at all. A child could get that state from a fork or by running
the whole program again, and [both are worse](../python/python-new-interpreters.md). Refusing every program that has called a library would refuse nearly all. A new interpreter cannot be given a running one's random hash key either.

The case is `bugs/cases/531_library_state_does_not_reach_a_child.py`. It changed `sys.setswitchinterval` until that was recognised as a setter, and now changes the C library's generator.
