# Long keys in Pebble

**The problem.** A bag's key holds its first field, of up to 1 MiB. Pebble keeps two keys of every table in memory and in its manifest, so [memory grew with the data](bugs/87-long-first-fields.md).
Searches, scans' cursors and snapshots all rely on the order of keys, also between nodes of different releases.

| Option | Why not |
|---|---|
| A limit of 128 KiB | It was tried. It refuses tuples that 0.2 stored, and memory still grew by 256 KiB a table. |
| A hash in place of the field | It changes the order, and so cursors, snapshots, timers and logged picks. |
| A prefix and a hash, sorted when read | Each step of a walk reads all keys with that prefix, as of one long prompt with many endings. |
| A tree of 4 KiB pieces | A snapshot arrives in the order of whole keys, which is not the pieces' order, so it could not be written straight to tables. |
| Labels halfway between their neighbours' | They grow by a bit with each key of a rising series. |

All but the first were only reasoned about.

**What was chosen.** Pebble's key is the first 1 KiB and the key's path in a radix tree of the keys that share it (`store/long_keys.go`). The path lists only the places at which a key turned away from
an earlier one, at 7 bytes each. So a new key never changes another's label, and a deletion needs no repair. A lookup compares with one stored key, and goes to the branch at which the two part, until it is there.

Only the views, the checkpoint's edits and the importer know of labels. Each replica has its own, and nothing on the wire changes.

**A wrong guess.** That alone was expected to pass the case. The manifest fell from 83 MiB to under 1, but the peak only from 746 to 325 MiB. Go held 110 MiB of that, and glibc as much again,
in freed blocks of Pebble's cache. Without cgo the peak was 219 MiB, and with a fixed threshold for mapping it was 220.
