package loop

import (
	"context"
	"iter"

	"github.com/shardline/shardline/internal/client/progress"
	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Space is one space as a connection sees it. The library makes its requests through it too, so
// that they see what the connection's loops hold back; see visibility.go.
type Space struct {
	Session *session.Session
	Name    string
	Saver   *progress.Saver
	// pipelines belong to the loops that work ahead on this connection.
	pipelines *pipelineSet
	listing   *listing
}

// NewSpace returns the first space of a connection.
func NewSpace(s *session.Session, name string) *Space {
	return &Space{s, name, progress.NewSaver(progress.Over(s)), new(pipelineSet), new(listing)}
}

// Other returns another space on the same connection.
func (s *Space) Other(name string) *Space {
	return &Space{s.Session, name, s.Saver, s.pipelines, s.listing}
}

// Call runs a request on the space, and leaves the space's ID in it. A later page or batch brings the first
// one's ID, so that it fails if the space was emptied meanwhile.
func (s *Space) Call(ctx context.Context, request *wire.Request) (reply wire.Reply, err error) {
	err = s.CallInto(ctx, request, &reply)
	return reply, err
}

// CallInto is Call with a small stack, as in [session.Session.CallInto].
func (s *Space) CallInto(ctx context.Context, request *wire.Request, reply *wire.Reply) error {
	if err := s.AwaitLoops(ctx, request); err != nil {
		return err
	}
	return s.callAtOnceInto(ctx, request, reply)
}

// callAtOnce is Call without regard for loops that work ahead.
func (s *Space) callAtOnce(ctx context.Context, request *wire.Request) (reply wire.Reply, err error) {
	err = s.callAtOnceInto(ctx, request, &reply)
	return reply, err
}

func (s *Space) callAtOnceInto(ctx context.Context, request *wire.Request, reply *wire.Reply) (err error) {
	if request.Space == 0 {
		if request.Space, err = s.Session.SpaceID(ctx, s.Name); err != nil {
			return err
		}
	}
	return s.Session.CallInto(ctx, request, reply)
}

// Pages yields the replies of a whole scan. The pattern's memory must never change, since pages that
// were asked for ahead may outlive the scan.
func (s *Space) Pages(ctx context.Context, area wire.Area, pattern []byte) iter.Seq2[wire.Reply, error] {
	return func(yield func(wire.Reply, error) bool) {
		request := wire.Request{Op: wire.OpScan, Area: area, Pattern: pattern}
		err := s.AwaitLoops(ctx, &request)
		if err == nil {
			request.Space, err = s.Session.SpaceID(ctx, s.Name)
		}
		if err != nil {
			yield(wire.Reply{}, err)
			return
		}
		session.Pages(ctx, request, s.Session.Start)(yield)
	}
}

// listBags returns the bags of all spaces, and the ID of this one.
func (s *Space) listBags(ctx context.Context) (bags admin.Bags, id uint64, err error) {
	if id, err = s.Session.SpaceID(ctx, s.Name); err == nil {
		err = s.Session.Admin(ctx, admin.ListBags, nil, &bags)
	}
	return bags, id, err
}
