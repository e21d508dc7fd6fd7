# 1807. A subclass of a NumPy array loses its unit or its mask

- **Found by.** Reading other systems' bug reports.
- **How it showed.** A future's result had the default unit, and a job summed a masked reading.
- **Cause.** NumPy pickles no attributes of a subclass. The copier added only some, and none to a result.
- **Fix.** Variables, arguments and results all get the attributes that a base class cannot know of.
- **Test.** `test_a_result_keeps_the_attributes_that_its_base_class_does_not_pickle`, and the row "an array of a library with a private mask" of `test_copies_agree.py`.
