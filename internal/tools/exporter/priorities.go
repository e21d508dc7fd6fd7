package exporter

import (
	"context"
	"encoding/binary"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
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
	if d.ForgetPriorities || d.hasBegun {
		return nil
	}
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(checkedAtOnce)
	shards := d.Space.Session.Shards()
	stride := (shards + checkedAtOnce - 1) / checkedAtOnce
	for _, bag := range d.bags() {
		checks.Go(func() error { // A scan starts at the bag's home.
			_, err := d.checkFirstMatch(ctx, bag, nil)
			return err
		})
		for first := uint32(0); first < shards; first += stride {
			checks.Go(func() error { return d.checkShards(ctx, bag, first, first+stride) })
		}
	}
	return checks.Wait()
}

// checkShards covers a bag's shards from first up to end.
func (d *drain) checkShards(ctx context.Context, bag []byte, first, end uint32) error {
	for shard := first; shard < end; {
		cursor, err := d.checkFirstMatch(ctx, bag, binary.BigEndian.AppendUint32(nil, shard))
		if errors.Is(err, &errcode.Error{Code: errcode.Invalid}) { // the bag does not reach that shard
			return nil
		} else if err != nil || len(cursor) == 0 {
			return err
		}
		// A cursor is a shard and then a place in it. From the home of a wide bag, it may lead to a lower shard.
		next := binary.BigEndian.Uint32(cursor)
		if len(cursor) > shardBytes {
			next++
		}
		shard = max(shard+1, next)
	}
	return nil
}

// checkFirstMatch returns the cursor that follows the first match from a cursor on.
func (d *drain) checkFirstMatch(ctx context.Context, bag, cursor []byte) ([]byte, error) {
	for {
		page, err := d.Space.Call(ctx, wire.Request{Op: wire.OpScan, Pattern: bag, Max: 1, Cursor: cursor})
		switch cursor = page.Cursor; {
		case err == nil && page.Priority > 0:
			return nil, errPriorities
		case err != nil || page.Count > 0 || len(cursor) == 0:
			return cursor, err
		}
	}
}

// mustReturn reports whether the present take's tuples go back to the space, and not to the file.
func (d *drain) mustReturn(take *wire.Reply) bool {
	return d.state.Returning || take.Priority > 0 && !d.state.Forgets
}

// putBack stores the present take's tuples again, once however often it is repeated. It first saves
// that decision, so that no later run writes them as well.
func (d *drain) putBack(ctx context.Context, take *wire.Reply, save func() error) error {
	if !d.state.Returning { // Only an undo keeps members in their groups.
		d.state.Undoing = wire.HasMember(take.Notes)
	}
	d.state.Returning, d.state.Returned = true, d.state.Returned || take.Priority > 0 && !d.state.Forgets
	if err := save(); err != nil {
		return err
	}
	take.Tuples = tuple.Rows(take.Tuples) // A repeat must have the same bytes.
	request := wire.Request{Op: wire.OpOut, Tuples: take.WriteBack(), Name: wire.PutBackName(d.state.ID, d.state.Take)}
	if d.state.Undoing {
		request = d.request(wire.OpUndo, d.state.Take)
	}
	_, err := d.Space.Call(ctx, request)
	d.state.Returning = err != nil
	return err
}
