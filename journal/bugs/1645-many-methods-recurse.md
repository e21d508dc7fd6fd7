# 1645. A class with many methods passes the recursion limit

- **Found by.** The tester of the Python fixes.
- **How it showed.** A hashed class was refused if about 70 methods each named another instance.
- **Cause.** The first fix of 1520 nested once for each.
- **Fix.** That fix of [1520](1520-instances-before-their-class.md) is undone.
- **Test.** `test_every_way_gives_the_program_s_own_result`, with "many methods that each name an instance".
