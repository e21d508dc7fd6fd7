package routing

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Shards keep column blocks as they come. The gateway checks those that a
// client sends, and makes them for a client that sends rows.

// checkColumns returns the first tuple of the block at the start of batch, and how many it has.
// opens says that they must be routed as rows.
func (r *Router) checkColumns(batch []byte, scratch []tuple.Field) (first []tuple.Field, count int, rest []byte, opens bool, err error) {
	constant, err := tuple.CheckColumns(batch)
	if err != nil {
		return nil, 0, nil, false, errcode.New(errcode.Invalid, "%v", err)
	}
	size, count, rowBytes := tuple.ColumnsHeader(batch)
	if r.columnsSaved += rowBytes - size; r.columnsSaved > r.room {
		return nil, 0, nil, false, errcode.New(errcode.TooLarge, "as rows, the request is over the limit of %d bytes", limits.RequestBytes)
	}
	first = tuple.Fields(batch, scratch)
	return first, count, batch[size:], constant>>r.placement.KeyField(first)&1 == 0, nil
}

// transpose turns a run into columns if that pays. Delayed tuples are stored as rows anyway.
func (r *Router) transpose(run *command.Run) {
	p := r.checker
	if run.Count < uint32(p.transposer.LeastTuples()) || run.Schedule.DelayMillis > 0 || run.Schedule.Member || tuple.StartsWithColumns(run.Tuples) {
		return
	}
	var rest []byte
	if p.blocks, rest = p.transposer.Append(p.blocks[:0], run.Tuples); len(p.blocks) == 0 {
		return
	}
	if size := len(p.blocks) + len(rest); size > cap(r.transposed)-len(r.transposed) {
		r.transposed = make([]byte, 0, max(size, (limits.RequestBytes-r.room)/3))
	}
	start := len(r.transposed)
	r.transposed = append(append(r.transposed, p.blocks...), rest...)
	run.Tuples = slices.Clip(r.transposed[start:])
}
