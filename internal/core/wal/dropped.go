package wal

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/sys/durable"
)

// droppedBatch is a bad last batch of the only copy, of which nothing tells whether it was confirmed.
// Only an operator can know whether the node crashed, so the log opens only at that word, and then keeps the bytes.
type droppedBatch struct {
	name  string
	bytes []byte
}

// badBatchAt returns the batch at s.end. Without its header, that is the rest of the file.
func (r *replay) badBatchAt(s *segment) *droppedBatch {
	end := s.size
	if _, size, headed := parseBatchHeader(r.buffer, s.end, s.salt); headed {
		end = min(end, s.end+size)
	}
	return &droppedBatch{fmt.Sprintf("%d-%d", s.number, s.end), slices.Clone(r.buffer[s.end:end])}
}

// refusal is no ErrDamaged, which the node would try to repair.
func (b *droppedBatch) refusal() error {
	return fmt.Errorf("its last write is incomplete or damaged, and no receipt shows whether a client was told of it, so the data was left as it is. "+
		"If the node crashed or lost power while it wrote, that write was never confirmed: start the node with --drop-last-write %s. "+
		"If it stopped in good order or was idle, the disk has damaged a confirmed write: restore a backup, or give that write up with the same flag", b.name)
}

// setDroppedAside never stops a start, since a node that has crashed must return even on a full disk.
func (l *Log) setDroppedAside() {
	if l.dropped == nil {
		return
	}
	const what = "dropped the log's bad last write, at an operator's word"
	disk := l.writer.disk
	path := disk.PathJoin(l.options.Dir, "dropped-"+l.dropped.name)
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.Write(l.dropped.bytes)
		err = errors.Join(err, file.Sync(), file.Close(), durable.SyncDir(disk, l.options.Dir))
	}
	if err == nil {
		l.options.Log.Error(what, "bytes", len(l.dropped.bytes), "kept_in", path)
	} else {
		_ = disk.Remove(path) // The log needs the room.
		l.options.Log.Error(what, "bytes", len(l.dropped.bytes), "not_kept", err)
	}
	l.dropped = nil
}
