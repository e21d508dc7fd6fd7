# 947. An object that a function and its arguments share becomes two

- **Found by.** A reading of other systems' bug reports.
- **How it showed.** A function did not know its own marker when that was passed to it.
- **Cause.** The two parts had separate picklers.
- **Fix.** The arguments continue the function's pickle, with its memo. Views of one array stay views. An older test had expected the two copies, and now expects what a plain call gives.
- **Test.** `test_what_a_function_and_its_arguments_share_stays_shared`.
