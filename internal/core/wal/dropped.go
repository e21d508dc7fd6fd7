package wal

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/sys/durable"
)

// droppedBatch is a bad last batch of the only copy, of which nothing tells whether it was confirmed.
// A crash is far likelier than damage, so the log goes on without it, but keeps its bytes for the operator.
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
	return &droppedBatch{fmt.Sprintf("dropped-%d-%d", s.number, s.end), slices.Clone(r.buffer[s.end:end])}
}

// setDroppedAside never stops a start, since a node that has crashed must return even on a full disk.
func (l *Log) setDroppedAside() {
	if l.dropped == nil {
		return
	}
	const what = "the log's last write is incomplete, and is dropped. If the node crashed or lost power, nobody was told of that write. " +
		"If it stopped in good order, the disk has damaged a write that may have been confirmed"
	disk := l.writer.disk
	path := disk.PathJoin(l.options.Dir, l.dropped.name)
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
