package loader

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A recovery takes some shards back in time, so it can leave a plan without its rows, or rows without their plan.

// exposure is what recoveries may have done to a bag.
type exposure struct {
	// recovery is the last one that may have lost some of its tuples.
	recovery uint64
	// isOnOneShard says that a batch's name is lost exactly if its rows are, so that sending it again is right.
	isOnOneShard bool
}

func (l *load) findExposure(ctx context.Context) (err error) {
	if l.exposure == nil {
		l.exposure, err = l.exposureOf(ctx, l.shape.pattern(l.name))
	}
	return err
}

func (l *load) exposureOf(ctx context.Context, bag []byte) (*exposure, error) {
	var span admin.BagSpan
	reply, err := l.space.Call(ctx, wire.Request{Op: wire.OpBag, Pattern: bag})
	if err == nil {
		err = json.Unmarshal(reply.Body, &span)
	}
	switch isKeyed := errors.Is(err, &errcode.Error{Code: errcode.Invalid}); {
	case err != nil && !isKeyed:
		return nil, err
	case len(span.Shards) != 1 || span.Width == admin.Wide || reply.Changed: // The home may have forgotten the other shards.
		return &exposure{recovery: l.recoveries.Last()}, nil
	default:
		return &exposure{recovery: l.recoveries.Of(span.Shards[0]), isOnOneShard: true}, nil
	}
}

var errMayBeLost = errors.New("a recovery may have lost some rows of its earlier load, and nothing shows which; " +
	"give --again to load all of it anew, or put only the missing rows in another file and load that with --again")

// addLostParts makes a file send the rows of its earlier plans again, if a recovery may have lost some.
func (l *load) addLostParts(ctx context.Context, f *file) error {
	last := f.past.longest()
	if len(f.parts) > 0 {
		last = f.parts[len(f.parts)-1]
	}
	var all []*plan
	oldest := l.recoveries.Last()
	for p := last; p != nil; p = l.ledger.plans[p.Base] {
		if p.isAlias() {
			continue
		}
		if all = append(all, p); l.ledger.plans[p.ID] != nil {
			oldest = min(oldest, l.ledger.plans[p.ID].Recovery)
		}
	}
	if oldest == l.recoveries.Last() {
		return nil
	}
	if err := l.findExposure(ctx); err != nil || l.exposure.recovery <= oldest {
		return err
	}
	hasOtherBatches := func(p *plan) bool {
		return l.ledger.plans[p.ID] != nil && (p.Values == nil || f.past.starts[p.ID] != p.Rows)
	}
	if l.exposure.isOnOneShard && !slices.ContainsFunc(all, hasOtherBatches) {
		slices.Reverse(all)
		f.parts = all
	} else if !l.Again {
		return errMayBeLost
	} else if l.Warn != nil {
		l.Warn(f.path + ": a recovery may have lost rows of the interrupted copy that this load completes; give --again once more for a whole one")
	}
	return nil
}

var errMayBeLoaded = errors.New("a recovery may have lost the record of an earlier load, and the bag may have had rows that no recorded load gave; " +
	"leave out the files that were loaded before the recovery, and load the others with --again")

// refusalOf adds to errMayBeLoaded, whose advice does not suit a file that continues a recorded load.
func refusalOf(fresh []*plan) error {
	for _, p := range fresh {
		if p.From > 0 {
			return fmt.Errorf("%w; %s has grown, and --again would double its first %d rows, so load it alone, and name its first new row with --from-row, "+
				"which is %d if it was not loaded since it had that many", errMayBeLoaded, p.File, p.From, p.From+1)
		}
	}
	return errMayBeLoaded
}

// checkLostRecord refuses new plans whose rows may have been sent under plans that a recovery has lost.
// A plan that brought the bag new rows since the recovery has passed this check, or its user has overridden it.
func (l *load) checkLostRecord(ctx context.Context, fresh []*plan) error {
	if l.Again || l.FromRow > 0 || len(fresh) == 0 || l.recoveries.Last() == 0 {
		return nil
	}
	plans, _ := tuple.Append(nil, planTag, tuple.String, tuple.String) // these fields are valid
	record, err := l.exposureOf(ctx, plans)
	if err != nil || record.recovery == 0 {
		return err
	}
	bag := l.shape.pattern(l.name)
	isLater := func(p *plan) bool {
		return bytes.Equal(p.Pattern, bag) && p.Recovery >= record.recovery && !p.Resent && !slices.Contains(fresh, p)
	}
	if slices.ContainsFunc(l.ledger.sorted, isLater) {
		// That says nothing of how far a file from before the recovery was loaded.
		fresh = slices.DeleteFunc(slices.Clone(fresh), func(p *plan) bool {
			for p != nil && (p.isAlias() || slices.Contains(fresh, p)) {
				p = l.ledger.plans[p.Base]
			}
			return p == nil || isLater(p)
		})
	}
	if len(fresh) == 0 {
		return nil
	}
	rows, err := l.space.Call(ctx, wire.Request{Op: wire.OpCount, Pattern: bag})
	if err != nil || rows.Count+rows.Claimed+rows.Parked == 0 && rows.Past == wire.PastNone {
		return err
	}
	if err := l.findExposure(ctx); err != nil || l.Number || !l.exposure.isOnOneShard {
		return cmp.Or(err, refusalOf(fresh))
	}
	return l.checkRepeats(ctx, bag, fresh)
}

// checkRepeats accepts plans whose first batches the bag's shard has had. Such a plan is the lost one, so no row of it is stored twice.
func (l *load) checkRepeats(ctx context.Context, bag []byte, fresh []*plan) error {
	for _, p := range fresh {
		// An acknowledgement fails if its name is that of an out, and leaves an unused name open.
		_, err := l.space.Call(ctx, wire.Request{Op: wire.OpAcknowledge, Pattern: bag, Name: p.batchName(p.From)})
		if p.Resent = errors.Is(err, &errcode.Error{Code: errcode.IDMismatch}); !p.Resent {
			return cmp.Or(err, refusalOf(fresh))
		}
	}
	return nil
}
