# 3077. Futures miss RDKit's SA scorer

- **Found by.** A tester of Python's functions.
- **How it showed.** Every call raised `Crashed` on a worker with the same installation. Under conda it was refused for a native object.
- **Cause.** The import path was not sent, and conda's copy lies outside `site-packages`, so it counted as the user's.
- **Fix.** Folders of the path that lie inside libraries are sent, relative to `sys.prefix`. Modules under that prefix's `share` are libraries.
- **Test.** `test_a_worker_elsewhere_gets_the_arguments_and_a_library_s_own_folder`.
