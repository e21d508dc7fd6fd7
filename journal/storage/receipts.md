# Receipts: a lone node's last batch

## The problem

After a reboot the mirror is gone, and the log's last batch may be bad. If a power cut tore it, nobody was told of it, and the node must drop it and start. If it was confirmed and has been damaged since,
the only copy must refuse. The batch itself cannot say which: log files are reused, so a sector that was not written holds old entries, which may differ from the new ones by any amount, down to one bit.

## The design

With `--replicas 1`, each batch's sync is followed by a synced write of its sequence number to `data/log/receipt`. Only then is the batch reported durable.

| At a start | Means | Result |
|---|---|---|
| A bad last batch that the receipt does not cover | It was never confirmed | It is dropped |
| One that it covers | It was on the disk whole | The node refuses to start |
| The log ends before the receipt, with no trace of a batch | Its end was wiped out, or it is an older file | The disk counts as older, and waits for `node vouch --accept-loss` |
| No receipt, or a bad one | The log is of 0.2, or the receipt was torn | A bad last batch is dropped, and set aside unless the mirror shows a tear. The next batch writes a new receipt |

## What else was considered

| Idea | Why not |
|---|---|
| Guess by the number of bad bits, as the fix of [240](../bugs/240-lone-node-drops-its-last-batch.md) did | It erred both ways, in 278 and 289. |
| Clear a file before it is reused | A wiped sector then looks like a tear. |
| An empty batch behind each batch | It shares a 4 KiB page with a small batch, so one bad page takes both. |
| Each batch twice, under one sync | It doubles the bytes, and both copies of a small batch share a page too. |

## Cost

A second sync for each batch, only with `--replicas 1`. These are two alternated runs each of `bench single --nodes 1 --duration 2s`, on a busy shared machine.

| Workers | Before | With receipts |
|---|---|---|
| 1 | 1,281 and 869 operations a second; `out` p50 0.65 and 0.84 ms | 761 and 748; 1.06 and 1.13 ms |
| 256 | 23,690 and 23,270 | 25,242 and 32,906, which is noise |

The log's format is unchanged, and earlier releases ignore the file. A file-by-file copy of a running lone node may have a receipt that is ahead of its log, and then counts as older or damaged.
A log that 0.2 wrote last has no receipt, so at that one start, after a reboot, a damaged last batch passes for a torn one ([379](../bugs/379-lone-node-of-02-drops-its-last-write.md)).
