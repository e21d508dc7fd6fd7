# 920. A named NaN is a mismatch

- **Found by.** A record of requests under faults.
- **How it showed.** Python's named `out` of a NaN got `id_mismatch` when it was repeated over HTTP.
- **Cause.** The digest covered the bits, which differ between Go and Python.
- **Fix.** From version 5 on, a request is recorded as if it had Go's NaN. A mismatch is tried again with Python's, and as it was sent.
- **Test.** `TestARequestWithANaNCanBeRepeatedInAnotherLanguage`.
