# 913. A reference with a wrong size deletes the real value

- **Found by.** A reading of the journal.
- **How it showed.** A reference with one wrong character could not be read, but deleted the value.
- **Cause.** `deleteValue` compared only the hash.
- **Fix.** From version 5 it compares the size too.
- **Test.** `TestAReferenceWithAWrongSizeDeletesNothing`.
