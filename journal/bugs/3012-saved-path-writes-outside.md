# 3012. Python's `saved_path` wrote outside the job's folder

- **Found by** a tester of inputs.
- **How it showed.** A crafted state with a looping link overwrote files elsewhere.
- **Cause.** At a loop, `Path.resolve` only tidies the rest of a path, so the check passed one that still had a link in it.
- **Fix.** Nothing is resolved. An entry is refused if its name leaves the folder, or any folder above it is a link, and it never replaces another. Go has the same rule, and keeps `os.Root` below it.
- **Test.** `test_nothing_is_written_outside_the_folder`.
