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
func (l *load) send(ctx context.Context, f *file) error {
	parts := f.parts
	if len(parts) == 0 {
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(batchesInFlight)
	var batch []byte
	seen, first := newDigest(), parts[0].From // first is the batch's first row
	err := l.eachTuple(ctx, f, func(rowHash uint64, fields []tuple.Field) error {
		part := parts[0]
		seen.add(rowHash)
		if seen.rows <= part.From {
			return nil
		}
		if l.Number {
			fields[1].Bits = part.Offset + seen.rows - 1
		}
		batch = tuple.AppendFields(batch, fields)
		if seen.rows == part.Rows {
			parts = parts[1:]
			if seen.sum() != part.Digest {
				return tabular.ErrChanged
			}
		} else if len(batch) < batchBytes {
			return nil
		}
		request := wire.Request{Op: wire.OpOut, Name: fmt.Sprintf("load/%s/%d", part.ID, first), Tuples: part.schedule().Before(batch)}
		group.Go(func() error {
			_, err := l.space.Call(ctx, request)
			return err
		})
		batch, first = make([]byte, 0, batchBytes+batchBytes/8), seen.rows
		return nil
	})
	return cmp.Or(group.Wait(), err)
}
