# 531. A function that is sent by value misses state that no copy can see

A job of `space.work` can give another result than a plain loop, with no refusal, in these cases:

- The program has changed a library's private or native state by a call that is not taken for a setter, such as `mimetypes.add_type`. That includes changes to a cached object which cannot be copied,
  and set-up code that a job skips because a copied flag says that it has run.
- The job makes a set of texts, or calls a text's `__hash__`, and depends on the order or the number that the program would get.
- The standard library's native code turns down a placeholder by its type, and the job catches that error.
- A job draws from a global generator that the program has seeded, and only then seeds it.

**What to avoid:** set libraries up in `setup=`, or name the function as `"module:function"`. Sort a set whose order matters.

## Why it stays

The first two have no general fix. A call that has stored a setting and one that has only filled a cache leave the same traces, and in native code none at all. A child could get that state from a fork or by running
the program again, and [both are worse](../python-new-interpreters.md). Refusing every program that has called a library would refuse nearly all. A new interpreter cannot be given a running one's random hash key either.

The last two have no such argument. They would need a trace of every exception, and a patch of each generator's `seed`.

The case is `bugs/cases/531_library_state_does_not_reach_a_child.py`.
