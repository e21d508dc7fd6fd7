# 984. Large bytes do not load back, and a folder gets two schemas

- **Found by.** The reviewer of storage.
- **How it showed.** A tuple with 600 KB of bytes was refused. One int beyond 2⁵³ made a column of one part text.
- **Cause.** Rows were measured by their text. Each part chose its own columns.
- **Fix.** A row whose text is too long is measured by its types, which its columns must then keep. A drain to a folder takes ints for a `?float` by a range, and names those that it leaves.
- **Test.** `TestARowIsMeasuredByItsTypes` and `partsLeaveLargeInts`.
- **Cost.** Takes by a range are slower. Four million ints under `?float` took 5.2 s to a folder, and 0.8 s to one file, which uses no range. Floats, and ints under `?int`, are taken as before.
