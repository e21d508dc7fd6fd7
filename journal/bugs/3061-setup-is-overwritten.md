# 3061. Settings that `setup` loads are overwritten

- **Found by.** A tester of Python's functions.
- **How it showed.** `setup` used `setattr` on a module, and jobs saw the defaults.
- **Cause.** The function's variables were assigned after `setup`, except those that its code seemed to assign.
- **Fix.** A child compares its namespaces before and after `setup`, and no parcel overwrites what has changed.
- **Test.** `test_generated_programs.py`, and the program "settings that setup loads".
