# 101. An unfinished Parquet drain stranded its results

- **Found by.** Two testers who followed others' leads.
- **How it showed.** After `space empty` the drain was refused, and its results were only in a spool that no command read. With the state file removed, the next run deleted the spool.
- **Cause.** Resuming demanded the same space ID, though writing the file needs no cluster. A spool without a state was taken for a leftover.
- **Fix.** A drain whose space is gone keeps every whole tuple that it had received, and ends its file. It exits with 0 only if its state shows that no take was under way. `--salvage` does the same with no cluster, for a dropped space or a lost cluster, which a mistyped name or address would look like. A spool without a state is continued. The state now says when the Parquet file is whole, and outlives the spool, so no run leaves a spool that is a leftover. The columns' types come from a pass over the spool.
- **Test.** `cli.TestDrainsKeepWhatTheyTake/emptied_space`, `/dropped_space` and `/spool_without_state`.
