package loader

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A recovery takes some shards back in time, so it can leave a plan without its rows, or rows without their plan.

// exposure is what recoveries may have done to the load's bag.
type exposure struct {
	// recovery is the last one that may have lost some of its tuples.
	recovery uint64
	// isOnOneShard says that a batch's name is lost exactly if its rows are, so that sending it again is right.
	isOnOneShard bool
}

func (l *load) findExposure(ctx context.Context) error {
	if l.exposure != nil {
		return nil
	}
	var span admin.BagSpan
	reply, err := l.space.Call(ctx, wire.Request{Op: wire.OpBag, Pattern: l.shape.pattern(l.name)})
	if err == nil {
		err = json.Unmarshal(reply.Body, &span)
	}
	switch isKeyed := errors.Is(err, &errcode.Error{Code: errcode.Invalid}); {
	case err != nil && !isKeyed:
		return err
	case len(span.Shards) != 1 || span.Width == admin.Wide || reply.Changed: // The home may have forgotten the other shards.
		l.exposure = &exposure{recovery: l.recoveries.Last()}
	default:
		l.exposure = &exposure{recovery: l.recoveries.Of(span.Shards[0]), isOnOneShard: true}
	}
	return nil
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

// checkLostRecord refuses to count on from next if the numbers below it may be those of the load's own rows.
// A plan that was made since the recovery has passed all such numbers.
func (l *load) checkLostRecord(next uint64) error {
	recorded, last := max(l.ledger.nextNumber(), l.movedIn), l.recoveries.Last()
	isLater := func(p *plan) bool { return p.Recovery >= last && !p.Resent }
	if !l.Number || l.Again || last == 0 || next <= recorded || slices.ContainsFunc(l.ledger.sorted, isLater) {
		return nil
	}
	return fmt.Errorf("the bag has numbers up to %d that no recorded load gave, and a recovery may have lost that load's record; "+
		"if they are these rows, leave their files out, and load only the others with --again", next-1)
}
