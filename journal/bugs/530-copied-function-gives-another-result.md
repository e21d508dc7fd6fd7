# 530. A function that was sent by value gave another result than the program

- **Found by** running 65 small programs both under `space.work` and as plain loops. They were written to find differences. With the first version of the copying, 40 differed in silence and 5 parked every job.
  [Another trial](../python/python-new-interpreters.md) mended a few of those.
- **Cause.** Pickle keeps less than a fork does, and a child's libraries start anew.

| What differed | Fix |
|---|---|
| A set had another order, so a model got its columns mixed up | Copies keep their order. |
| A search of a module's variables missed those that no code names | Every variable that is not sent has a placeholder. |
| Views of one array became separate arrays | Overlapping views are sent with their array. |
| Cached values with arguments, attributes of subclasses and data frames, subclasses, `numpy.nan`, RDKit's enums and a notebook's `display` were lost or changed | They are copied. |
| Assignments to a library were lost unless their values were plain, or the program's functions | The program's source is searched for them, and their targets are copied as they are now. |
| Calls of a library's setters, changes to DuckDB's default connection and an early `random.seed` were lost | The same search finds them, and the function is refused unless `setup` repeats them. |
| `hash` passed its check if the script had set `PYTHONHASHSEED` itself | A child compares a hash with the program's. |

- **Rejected.** Repeating a setter in the child would guess that it had run. Comparing every library's variables with a new import would take caches for settings. Asking DuckDB's connection for its
  settings might end a result that the program is still reading. Always sending a view's whole array would copy gigabytes for a slice.
- **Tests.** `test_work_by_value.py`.
- **Cost.** Packing a small function beside NumPy, pandas and RDKit took 0.10 to 0.15 s, as before. A dict of a million items took 0.79 to 1.02 s, against 0.31 to 0.39 s. Setters are known by their names, so
  a program can be refused for a call that never ran.
- **Left.** [531](../open/531-state-that-a-copy-cannot-see.md).
