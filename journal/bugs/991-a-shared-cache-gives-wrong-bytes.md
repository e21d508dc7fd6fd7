# 991. A shared cache gives wrong bytes

- **Found by.** A tester of HTTP and access.
- **How it showed.** Another user switched a byte of a cached file back and forth, and `get` returned it.
- **Cause.** The file was hashed, and then read again.
- **Fix.** In a folder that others can change, `get` hashes what it returns, and `path` gives a checked copy in the user's default folder. A group with its owner's number counts as that user's own. The folder's parents are not examined.
- **Cost.** A second hash in a shared folder, and room in `$TMPDIR` for `path`.
- **Test.** `TestASharedCacheIsNotTrusted` and `test_a_shared_cache_is_not_trusted`.
