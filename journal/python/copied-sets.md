# The order of a copied set

## The problem

Each interpreter hashes texts with a key of its own, so a set comes out in another order in a child. The subclass that keeps the program's order had made three new bugs (3401 to 3403), and the question was whether real sets could replace it.

## What a plain loop fixes

Two plain runs order a set of texts differently, so no program can rely on one order. It can rely on two passes agreeing, as when it trains weights in one pass and a job applies them in another. So the order of the program's own set must arrive. The order of a set that a job makes matters only if the program has made the same set in the same way, and has kept something that depends on its order.

## The options

| Option | Outcome |
|---|---|
| Start children with the program's `PYTHONHASHSEED` | An ordinary run has none. Its key is 192 random bits, and that variable reaches only 2³² keys. |
| Read the key with `ctypes`, and write it into a child | It can be read. But every text keeps the hash that it has, so after the write a dict missed its own key, and `import json` raised `KeyError`. |
| Set the key before the child's interpreter starts | That takes native code which answers its `getrandom`, on each system. Not built. |
| A real set wherever the hashes agree, checked on arrival | Collisions depend on the order of insertion, which is lost. Even in one process, rebuilding a set from its members gave its order and size for 84% of sets of 3 texts, 66% of 10, 38% of 100, 17% of 1,000, and none of five of 100,000. The type would then depend on the data. Sets of numbers do go this way. |
| Real sets, and a refusal for code that may use the order | This was 0.6. Its analysis was wrong both ways (3063, 3074). |
| A subclass that also replays the operators | `a & b` and `a \| b` go through the table of the job's own operand, whose order in the program is unknown. Each result would be one more subclass, and slower. Not built. |
| **A subclass with the program's order and hashes** | Chosen. |

The guess that real sets could do was wrong. A real set's order follows from the hashes alone, and no key would help a set of objects that hash by their addresses.

What has changed is how further copies get their order. The program used to make two copies and send their orders, which was right only for the first copy of a whole set. It now sends its hashes, and the child has Python's own set lay out stand-ins with those. That holds for any chain of `copy`, `deepcopy`, `remove` and `pop`: 3,000 random chains of five steps agreed with real sets, on each of Python 3.10 to 3.14. A shallow copy of a set that has shrunk, and each deep copy, pay for a second table.

## What is left

Each has a case in `bugs/reported/left`.

| Bug | What | Why |
|--:|---|---|
| 3402 | A set that `set()`, an operator or a pickle makes from a copied one has the child's order. So may one that `&=` or a large `-=` has rebuilt. | It is a set that the job makes, as in [531](../open/531-state-that-a-copy-cannot-see.md). 0.6 let `set()` and operators pass too. Refusing would stop every `for x in A & found`. |
| 3063 | A library's own `type(x) is set` is false. | The exact type has the child's order, and a wrong order is the likelier wrong answer. |
| 3403 | `small.isdisjoint(big)` goes through `big`. | CPython swaps the operands only for an exact set, and the subclass is not told who asks. |
