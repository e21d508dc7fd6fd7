# 3411. A quoted `ClassVar` becomes a field

- **Found by.** A tester of the fixes to Python's functions.
- **How it showed.** The arguments of a job's dataclass shifted.
- **Cause.** `dataclasses` compared a trap by `is`.
- **Fix.** If a function's texts name `ClassVar`, `InitVar` or `KW_ONLY`, the variables that they name are copied.
- **Test.** In `copied_programs.py`, "a class variable in quotes".
