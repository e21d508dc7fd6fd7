# 949. An exception comes back as another

- **Found by.** A reading of other systems' bug reports, and a trial as a chemist.
- **How it showed.** It became a `RuntimeError`, or its message was doubled.
- **Cause.** Pickle calls the constructor again, with the message as its argument.
- **Fix.** Only the built-in base's constructor runs, and then the attributes are set, in both directions. A part that cannot be pickled becomes its text. An older test had expected the `RuntimeError`.
- **Test.** `test_an_exception_keeps_its_type_its_message_and_its_attributes`.
