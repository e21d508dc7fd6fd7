# 3067. An `OrderedDict` that is its own `__dict__` loses its attributes

- **Found by.** A tester who began from what the journal admits.
- **How it showed.** Jobs computed with the class's default.
- **Cause.** An assigned attribute is only in the underlying dict, and the ordered items were copied.
- **Fix.** Both are copied.
- **Test.** The program "an ordered dict that is its own attributes".
