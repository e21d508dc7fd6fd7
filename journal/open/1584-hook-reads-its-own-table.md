# 1584. A function is refused if a `__setstate__` reads the variable that holds its instance

A variable is set only once its value is whole, so the hook meets a placeholder, whose message says that no code names the variable. Before the fix of [1520](../bugs/1520-instances-before-their-class.md), the hook was skipped in silence if the copy met the class first.

Setting the variable before its items would let the hook run. But one that appends its instance to a list would then double it, which is worse than a refusal.
