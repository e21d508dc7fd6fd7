# Long keys in Pebble

**The problem.** A bag's key holds its first field, of up to 1 MiB. Pebble keeps two keys of every table in memory and in its manifest, so [memory grew with the data](../bugs/87-long-first-fields.md).
Searches, scans' cursors and snapshots all rely on the order of keys, also between nodes of different releases.

| Option | Why not |
|---|---|
| A limit of 128 KiB | It was tried. It refuses tuples that 0.2 stored, and memory still grew by 256 KiB a table. |
| A hash in place of the field | It changes the order, and so cursors, snapshots, timers and logged picks. |
| A prefix and a hash, sorted when read | Each step of a walk reads all keys with that prefix, as of one long prompt with many endings. |
| A tree of 4 KiB pieces | A snapshot arrives in the order of whole keys, which is not the pieces' order, so it could not be written straight to tables. |
| Labels halfway between their neighbours' | They grow by a bit with each key of a rising series. |
| A key's turns in a radix tree | It was built. Point mutants make the tree a chain: [a label of 11 KB, and thousands of seeks a lookup](../bugs/419-similar-long-names-stall-a-node.md). |
| That tree, filled from each checkpoint's median | A snapshot arrives in order, with nothing to look ahead at. |
| Labels of one width, spread out again when they crowd | That rewrites any number of values of 1 MiB in one checkpoint, also on a full disk. |

Only the limit and the radix tree were built.

**What was chosen.** Pebble's key is the first 1 KiB and a label that says nothing of the key but its rank among those that share that stem (`store/labels.go`). A checkpoint's new keys share each gap evenly.
An open end is filled in fixed steps, and a gap that is used up gets a new level with two open ends. So a new key never changes another's label, a deletion needs no repair, and a rising or falling series stays on one level.
A snapshot's labels all have 9 bytes. A lookup bisects the stored labels, and compares the whole keys in their values (`store/long_keys.go`).

Labels grow only while one checkpoint after another closes in on one place from both sides, by about the logarithm of its new keys each time. Each such bit costs the keys there a step of their lookup.
No labels that never change can avoid that, since each key is labelled before it is known on which side the next will fall.

Only the views, the checkpoint's edits and the importer know of labels. Each replica has its own, and nothing on the wire changes.

**A wrong guess.** Short keys alone were expected to pass the case. The manifest fell from 83 MiB to under 1, but the peak only from 746 to 325 MiB. Go held 110 MiB of that, and glibc as much again,
in freed blocks of Pebble's cache. Without cgo the peak was 219 MiB, and with a fixed threshold for mapping it was 220.
