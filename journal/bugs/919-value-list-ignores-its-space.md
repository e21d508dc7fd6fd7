# 919. A list of one space's values gives another's

- **Found by.** The tester of HTTP and access.
- **How it showed.** `values?after=REF` listed the reference's space, whatever the path said.
- **Cause.** The path's space was looked up only without `after`.
- **Fix.** A reference from another space is refused with `no_space`, as a cursor is.
- **Test.** `exerciseValues` in `httpapi`.
