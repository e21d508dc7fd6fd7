# 1808. On Python 3.14, one unknown annotation drops all of a class's

- **Found by.** Reading other systems' bug reports.
- **How it showed.** A job that converts texts by annotations stored "33" in place of 6.
- **Cause.** Annotations are evaluated when they are read, and the copier dropped them all if that raised.
- **Fix.** They are read with forward references, which are sent by name.
- **Test.** `test_an_unknown_annotation_leaves_the_others`, where `python3.14` is installed.
