# 1588. A callable object in `warnings.showwarning` does not reach a child

The tester of the clients suspected it, and its case shows it. The child prints the warning in the usual way.

Such an object mostly holds a log, which cannot be copied. Carrying the object of a bound method got work refused, which was [1378](../bugs/1378-warning-hook-refuses-work.md).
