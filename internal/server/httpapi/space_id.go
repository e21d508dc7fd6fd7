package httpapi

import (
	"context"
	"errors"
	"math"
	"slices"
	"strconv"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A path has only a space's name, and no node can tell how long ago a request was sent. So a request that must not
// reach a later space of that name says which it means: by its space_id, its claim, its cursor or a setting's version.
//
// Any other write or take may only reach a space that this node knew of before the request came. However long it is held up
// here, it then never acts on a space that was made after it. models/late_requests.pml checks that.

type knownSpacesKey struct{}

// WithKnownSpaces gives a request's context the highest space ID that the node knew of before that request reached its socket.
func WithKnownSpaces(ctx context.Context, last uint64) context.Context {
	return context.WithValue(ctx, knownSpacesKey{}, last)
}

// refuseNewer refuses a space that may be newer than the request. A caller that still wants it repeats the request.
func (x *exchange) refuseNewer(name string, id uint64) error {
	if last, isKnown := x.r.Context().Value(knownSpacesKey{}).(uint64); isKnown && id > last {
		return errcode.New(errcode.Unavailable, "the space %.64q may have been emptied or made since this request was sent, so nothing was changed. "+
			"Repeat the request if it is meant for the space as it is now, or say which you mean with space_id", name)
	}
	return nil
}

// onlyLooks lists the operations that leave a later space as it is.
var onlyLooks = []wire.Op{wire.OpRd, wire.OpRdp, wire.OpCount, wire.OpScan, wire.OpWatch, wire.OpTop, wire.OpHeld, wire.OpWait, wire.OpBag}

// checkArrival is for a request whose spaces have been looked up, and that has no claim or cursor to name them.
func (x *exchange) checkArrival(r *wire.Request) error {
	if r.Op == wire.OpSetBag || slices.Contains(onlyLooks, r.Op) { // A setting has its version.
		return nil
	}
	if err := x.refuseNewer(string(r.Body), r.ToSpace); err != nil || x.namedSpace != 0 {
		return err
	}
	return x.refuseNewer(x.r.PathValue("space"), r.Space)
}

// readSpaceID comes after the request's other keys. The first request of a cancel with a cursor only looks, and so needs none.
func (x *exchange) readSpaceID(m *members, r *wire.Request) {
	x.namedSpace = m.number("space_id", 1, math.MaxUint64)
	if isCancel := r.Area == wire.Delayed; isCancel && !r.Walk && x.namedSpace == 0 {
		m.fail("space_id", errors.New(`a cancel without a cursor needs the id that GET /v1/spaces/{space} gives, as in "space_id": 17, `+
			`so that a delayed try cannot remove tuples after the space has been emptied. Or start with "cursor": "", and follow the cursor`))
	}
}

// requireSpaceID reads it from the URL.
func (x *exchange) requireSpaceID() (err error) {
	if x.namedSpace, err = strconv.ParseUint(x.r.URL.Query().Get("space_id"), 10, 64); err != nil || x.namedSpace == 0 {
		return errcode.New(errcode.Invalid,
			"this needs the id that GET /v1/spaces/{space} gives, as in ?space_id=17, so that it cannot act on a later space if it is delayed")
	}
	return nil
}

// spaceID returns the ID that the session remembers for the path's space, unless the request names another.
func (x *exchange) spaceID(ctx context.Context) (uint64, error) {
	id, err := x.session.SpaceID(ctx, x.r.PathValue("space"))
	if err == nil && x.namedSpace != 0 && id != x.namedSpace {
		x.session.ForgetSpace(x.r.PathValue("space"))
		return x.lookUpSpace(ctx)
	}
	return id, err
}

// targetID returns that of a move's target. A single batch first tries the one that the session remembers, which spares each
// of its tries a look-up. If that is out of date, the move is refused without a record. A cursor would keep it instead.
func (x *exchange) targetID(ctx context.Context, move *wire.Request, wasRefused bool) (uint64, error) {
	if wasRefused || move.Walk || x.session.ClusterVersion() < wire.Version7 {
		return x.session.LookUpSpace(ctx, string(move.Body))
	}
	return x.session.SpaceID(ctx, string(move.Body))
}

// lookUpSpace returns the ID that the path's space has now, and refuses a request that names another.
func (x *exchange) lookUpSpace(ctx context.Context) (uint64, error) {
	name := x.r.PathValue("space")
	id, err := x.session.LookUpSpace(ctx, name)
	if err == nil && x.namedSpace != 0 && id != x.namedSpace {
		return 0, errcode.New(errcode.Conflict, "the space %.64q has been emptied or made anew since it had the id %d", name, x.namedSpace)
	}
	return id, err
}
