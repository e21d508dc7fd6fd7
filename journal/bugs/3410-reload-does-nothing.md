# 3410. Reloading a copied module does nothing

- **Found by.** A tester of the fixes to Python's functions.
- **How it showed.** Jobs kept the old values after `importlib.reload`.
- **Cause.** A copied module has no text to run.
- **Fix.** The reload is refused by name.
- **Test.** In `copied_programs.py`, "a reloaded module".
