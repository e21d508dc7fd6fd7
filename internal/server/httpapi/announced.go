package httpapi

import (
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A job that reads over HTTP cannot ask its worker for the slot's earlier results, and nothing tells it from other callers.
// So workers announce their results to every node, and any request first waits for those that could change its answer.
// That takes about a second, and never more than wire.AnnouncementLife. It does not count against the request's time-out.

// Expects returns a channel for each announced result that could add a match of a pattern in a space, and for each that could
// change one. They are closed once the results are stored. A nil pattern stands for all, and so does an empty name.
// With seesClaims, the end of a match's claim is a change.
type Expects func(space string, pattern []byte, seesClaims bool) (outs, updates []<-chan struct{})

// awaitAnnounced waits before a request. It returns the results that it has passed over because the request has
// matches enough. They matter after all if others take those first.
func (x *exchange) awaitAnnounced(request *wire.Request, timeout time.Duration) (passedOver []<-chan struct{}) {
	if request.Op == wire.OpWait { // A result may be a job of any stage.
		var results []<-chan struct{}
		for _, stage := range append(slices.Clip(request.After), request.Pattern) {
			outs, updates := x.handler.Expects(x.r.PathValue("space"), stage, false)
			results = slices.Concat(results, outs, updates)
		}
		x.awaitStored(results)
		return nil
	}
	pattern := request.Sought()
	if request.Op == wire.OpTop { // It may rank both kinds of number.
		if parsed, err := tuple.ParsePattern(pattern); err == nil {
			pattern = parsed.Opened(parsed.NumberWildcards() | 1<<request.Field)
		}
	}
	isLaterPage := len(request.Cursor) > 0 && request.Op != wire.OpWatch
	if pattern == nil || isLaterPage || !request.Op.Finds() {
		return nil
	}
	outs, updates := x.handler.Expects(x.r.PathValue("space"), pattern, request.Op.SeesClaims())
	if request.Op == wire.OpClaim { // Any job will do.
		outs, updates = append(outs, updates...), nil
	}
	wantsSome := slices.Contains([]wire.Op{wire.OpRd, wire.OpRdp, wire.OpIn, wire.OpInp, wire.OpClaim}, request.Op) && request.Area == wire.Waiting
	isWoken := waitsForMatch(request.Op) && (timeout == 0 || timeout > wire.AnnouncementLife)
	switch {
	case len(updates) > 0:
	case len(outs) == 0 || isWoken && (wantsSome && request.Max <= 1 || len(request.Cursor) > 0):
		return nil
	case wantsSome && x.hasMatches(pattern, max(request.Max, 1)):
		return outs
	}
	x.awaitStored(append(outs, updates...))
	return nil
}

// hasMatches keeps a collector that has a backlog from waiting at each take.
func (x *exchange) hasMatches(pattern []byte, wanted uint32) bool {
	ctx, cancel := context.WithTimeout(x.r.Context(), firstLookWait)
	defer cancel()
	look := wire.Request{Op: wire.OpRdp, Pattern: pattern}
	if wanted > 1 {
		look.Op = wire.OpCount
	}
	found, err := x.callInSpace(ctx, &look)
	if err != nil {
		return false
	}
	found.Keep()
	return found.Count >= uint64(wanted)
}

// expectsValues returns all the results that are announced in a space, since any may bring large values.
func (x *exchange) expectsValues(space string) []<-chan struct{} {
	outs, updates := x.handler.Expects(space, nil, false)
	return append(outs, updates...)
}

// awaitStored also returns when the request's context ends, which its next step then reports.
func (x *exchange) awaitStored(results []<-chan struct{}) {
	for _, stored := range results {
		select {
		case <-stored:
		case <-x.r.Context().Done():
		}
	}
}
