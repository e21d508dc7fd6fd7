package progress

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/client/values"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/valueref"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// MostBytes is the size of the largest state. One of up to smallBytes is kept with its job.
const MostBytes, smallBytes = limits.ValueBytes, 4 << 10

// Over returns the cluster of a session.
func Over(s *session.Session) Cluster { return connected{s} }

type connected struct{ *session.Session }

var errNoSaves = errcode.New(errcode.Version, "this cluster cannot save the progress of jobs")

func (c connected) Put(context.Context, Claim, io.ReadSeeker) (wire.Value, error) {
	return wire.Value{}, errNoSaves
}

func (c connected) Discard(context.Context, Claim, wire.Value) {}

func (c connected) Fetch(ctx context.Context, claim Claim, value wire.Value, w io.Writer) error {
	return values.Client{Session: c.Session}.Fetch(ctx, valueref.Of(claim.Space, value), w)
}

func (c connected) Save(_ uint64, _ uint32, saves []Save) []error {
	return slices.Repeat([]error{errNoSaves}, len(saves))
}

func (c connected) IsPassing(err error) bool {
	known, ok := errors.AsType[*errcode.Error](err)
	passing := []errcode.Code{errcode.Overloaded, errcode.Unavailable, errcode.OutcomeUnknown, errcode.Timeout}
	return ok && slices.Contains(passing, known.Code) && !c.HasEnded()
}
