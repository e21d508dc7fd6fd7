# 110. `wait` and the workers ended during a load from a pipe

- **Found by.** A tester who followed others' leads.
- **How it showed.** One pipe's load removed the marker of another that was paused. A pipe without `--as` had no marker until it had given 256 KiB.
- **Cause.** All pipes have one path, and a marker that stood still for 3 s counted as dead. The name came only with the layout.
- **Fix.** A marker names its process. On the same machine that settles whether it is dead. From elsewhere, a pipe's marker is removed only by a load with the same first 4 KiB. A pipe's name is guessed from its lines as they arrive. Before its first row it has none.
- **Test.** `cli.TestFiles/paused_pipe` and `/pipe_without_a_name`.
