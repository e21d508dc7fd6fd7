# 3119. A frame was refused for a column that `columns=` left out

- **Found by** a trial as a chemist would use the product.
- **How it showed.** A frame from RDKit's `LoadSDF` raised `Invalid` for its column of molecules.
- **Cause.** The whole frame was converted to Arrow first. Only errors of Arrow's own class became `Invalid`, so others escaped as they were.
- **Fix.** If the conversion fails, the other columns are blanked and it is tried again. They keep their places, for picks by number, and get a type that the program refuses, so none can be loaded by mistake.
- **Test.** `test_odd_frames.py`.
