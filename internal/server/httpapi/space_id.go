package httpapi

import (
	"context"
	"errors"
	"math"
	"strconv"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A path has only a space's name, and no node can tell how long ago a request was sent. So a request that must not
// reach a later space of that name says which it means: by its space_id, its claim, its cursor or a setting's version.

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

// lookUpSpace returns the ID that the path's space has now, and refuses a request that names another.
func (x *exchange) lookUpSpace(ctx context.Context) (uint64, error) {
	name := x.r.PathValue("space")
	id, err := x.session.LookUpSpace(ctx, name)
	if err == nil && x.namedSpace != 0 && id != x.namedSpace {
		return 0, errcode.New(errcode.Conflict, "the space %.64q has been emptied or made anew since it had the id %d", name, x.namedSpace)
	}
	return id, err
}
