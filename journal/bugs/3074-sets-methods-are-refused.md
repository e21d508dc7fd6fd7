# 3074. A set's own methods are refused

- **Found by.** A tester of Python's functions.
- **How it showed.** `ALLOWED.issuperset(x)` was refused for the set's order.
- **Cause.** The analysis of order misread a method's call.
- **Fix.** That analysis is gone, since a copy keeps its order.
- **Test.** The program "the methods of sets".
