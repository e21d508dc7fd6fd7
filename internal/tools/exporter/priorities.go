package exporter

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

var errPriorities = errors.New("some matches have a priority, which a row cannot hold; " +
	"export each with --priority, or drain with --forget-priorities")

// checkedAtOnce is how many shards checkPriorities asks at once.
const checkedAtOnce = 16

// shardBytes is the size of the shard with which a scan's cursor begins.
const shardBytes = 4

// checkPriorities refuses, before anything is taken, a drain that would lose priorities.
// A shard lists its most urgent match first. What this misses, or arrives later, round puts back.
func (d *drain) checkPriorities(ctx context.Context) error {
	if d.ForgetPriorities {
		return nil
	}
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(checkedAtOnce)
	shards, stride := uint32(1), uint32(math.MaxUint32) // nodes before 0.3 do not say how many there are
	if known := d.Space.Session.Shards(); known > 0 {
		shards, stride = known, (known+checkedAtOnce-1)/checkedAtOnce
	}
	for _, bag := range d.bags() {
		for first := uint32(0); first < shards; first += stride {
			checks.Go(func() error { return d.checkShards(ctx, bag, first, first+stride) })
		}
	}
	return checks.Wait()
}

// checkShards covers a bag's shards from first up to end. A bag that has just one is covered by the part that begins with 0.
func (d *drain) checkShards(ctx context.Context, bag []byte, first, end uint32) error {
	var cursor []byte
	if first > 0 {
		cursor = binary.BigEndian.AppendUint32(nil, first)
	}
	for {
		page, err := d.Space.Call(ctx, wire.Request{Op: wire.OpScan, Pattern: bag, Max: 1, Cursor: cursor})
		switch {
		case cursor != nil && errors.Is(err, &errcode.Error{Code: errcode.Invalid}): // the bag does not reach that shard
			return nil
		case err != nil:
			return err
		case page.Priority > 0:
			return errPriorities
		case page.Count == 0:
			cursor = page.Cursor
		default:
			cursor = atShardStart(page.Cursor)
		}
		if len(cursor) == 0 || len(cursor) == shardBytes && binary.BigEndian.Uint32(cursor) >= end {
			return nil
		}
	}
}

// atShardStart moves a scan's cursor, which is a shard and then a place in it, on to the next start of a shard.
func atShardStart(cursor []byte) []byte {
	if len(cursor) <= shardBytes {
		return cursor
	}
	return binary.BigEndian.AppendUint32(nil, binary.BigEndian.Uint32(cursor)+1)
}

// mustReturn reports whether the present take's tuples go back to the space, and not to the file.
func (d *drain) mustReturn(take *wire.Reply) bool {
	return d.state.Returning || take.Priority > 0 && !d.state.Forgets
}

// putBack stores the present take's tuples again, once however often it is repeated. It first saves
// that decision, so that no later run writes them as well.
func (d *drain) putBack(ctx context.Context, take *wire.Reply, save func() error) error {
	d.state.Returning, d.state.Returned = true, !d.state.Forgets
	if err := save(); err != nil {
		return err
	}
	_, err := d.Space.Call(ctx, wire.Request{Op: wire.OpOut, Tuples: take.WriteBack(), Name: fmt.Sprintf("drain/%s/back/%d", d.state.ID, d.state.Take)})
	d.state.Returning = err != nil
	return err
}
