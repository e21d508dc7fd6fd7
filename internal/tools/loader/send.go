package loader

import (
	"cmp"
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/tabular"
)

const (
	// batchBytes decides which rows a request ID stands for, so it is part of a plan's ID.
	batchBytes      = 256 << 10
	batchesInFlight = 8
)

// send reads the file again and writes the rows of its parts, which follow one another to its end.
// A batch leaves only once its rows have proved to be those that were compared, since no later
// load would know of others.
func (l *load) send(ctx context.Context, f *file) error {
	parts := f.parts
	if len(parts) == 0 {
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(batchesInFlight)
	var batch []byte
	var unproven []wire.Request
	seen, first := trail{digest: newDigest()}, parts[0].From // first is the batch's first row
	err := l.eachTuple(ctx, f, "loading", func(r row, fields []tuple.Field) error {
		part, endsStretch := parts[0], seen.add(r, seen.rows+1 == f.schema.Rows)
		if seen.rows > part.From {
			if l.Number {
				fields[1].Bits = part.Offset + seen.rows - 1
			}
			batch = tuple.AppendFields(batch, fields)
		}
		if seen.rows == part.Rows {
			parts = parts[1:]
		}
		if seen.rows == part.Rows || len(batch) >= batchBytes {
			unproven = append(unproven, wire.Request{Op: wire.OpOut, Name: fmt.Sprintf("%s%s/%d", wire.LoadBatch, part.ID, first), Tuples: part.schedule().Before(batch)})
			batch, first = make([]byte, 0, batchBytes+batchBytes/8), seen.rows
		}
		if !endsStretch {
			return nil
		}
		if last, compared := len(seen.sums)-1, f.past.trail.sums; last >= len(compared) || seen.sums[last] != compared[last] {
			return tabular.ErrChanged
		}
		for _, request := range unproven {
			group.Go(func() error {
				_, err := l.space.Call(ctx, request)
				return err
			})
		}
		unproven = nil
		return nil
	})
	return cmp.Or(group.Wait(), err)
}
