# 1151. A load without a header still excuses other columns

- **Found by.** A reading of the fix of bug 970.
- **How it showed.** Fields were still swapped if all the files had one name, as pipes do, and a file with other column names was accepted.
- **Cause.** That fix only put other files' plans in a new order. A plan without names still fitted anything, and came first if it had the file's name.
- **Fix.** For a load with names, a plan without them does not count once another has named the columns of its bag. Loads without names have their old order of plans again.
- **Test.** `TestALoadWithoutAHeaderExcusesNoOtherColumns`.
