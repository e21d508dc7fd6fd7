# 942. Reading a result rewrites the program's own class

- **Found by.** A reading of other systems' bug reports, and a trial as a chemist.
- **How it showed.** After a result that held a lambda, the methods of the script's class read frozen variables, in the program itself.
- **Cause.** The outcome fell back on cloudpickle, which sent the class by value and set all its attributes on the original.
- **Fix.** One pickler writes all outcomes. A class that came with the call returns as a reference. One without a name also brings a copy, which only a program that lacks the class uses.
- **Test.** `test_a_result_refers_to_the_program_s_classes_and_leaves_them_alone`.
