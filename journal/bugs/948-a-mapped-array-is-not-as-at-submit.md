# 948. A mapped array is not as it was at `submit`

- **Found by.** A reading of other systems' bug reports.
- **How it showed.** Calls saw later writes to a `numpy.memmap`, and each other's.
- **Cause.** Only its path was sent.
- **Fix.** A writable map is refused, since its user may mean to share it or to copy it. A read-only one fails the try unless the file's size and time are as at `submit`.
- **Test.** `test_a_mapped_array_must_be_read_only_and_unchanged`.
