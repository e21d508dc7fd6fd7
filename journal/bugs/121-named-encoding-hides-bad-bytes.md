# 121. `--encoding utf-8` turned off the check for bad bytes

- **Found by.** A tester who followed the others' leads.
- **How it showed.** Latin-1 rows, and a UTF-16 file cut inside a character, were stored with U+FFFD.
- **Cause.** The decoders replace what they cannot read, and the check came after them.
- **Fix.** UTF-8 gets no decoder. Behind any other, a line with U+FFFD is refused.
- **Test.** `tabular.TestBadBytesAreRefusedInEveryEncoding`.
- **Cost.** A UTF-16 file that really holds U+FFFD must be converted to UTF-8.
