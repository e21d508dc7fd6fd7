// Package values stores and fetches large values a piece at a time. docs/internals/protocol.md has the requests.
package values

import (
	"cmp"
	"context"
	"iter"
	"time"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/valueref"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
)

// PiecesInFlight is how many pieces one put or fetch has in memory.
const PiecesInFlight = 8

const retryPause = 500 * time.Millisecond

// Client works on the values of a session's cluster.
type Client struct {
	Session *session.Session
	// MaxWait bounds each request, unless it is 0.
	MaxWait time.Duration
	// Window takes the place of PiecesInFlight, unless it is 0.
	Window int
	// AwaitLoops, unless it is nil, waits for the finishes that this process stores in the background.
	AwaitLoops func(context.Context) error
}

func (c Client) window() int { return cmp.Or(c.Window, PiecesInFlight) }

// call waits out overload, since one refused piece would waste all the others. A job also waits for room, as its finish would.
func (c Client) call(ctx context.Context, request wire.Request) (wire.Reply, error) {
	if c.MaxWait > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.MaxWait)
		defer cancel()
	}
	call := c.Session.Call
	if len(request.Body) > 0 {
		call = c.Session.Upload
	}
	for {
		reply, err := call(ctx, &request)
		passes := errcode.Is(err, errcode.Overloaded) || request.ForClaim != nil && !request.AsState && errcode.Is(err, errcode.DiskFull)
		if !passes || !pace.Sleep(ctx, retryPause) {
			return reply, err
		}
	}
}

// Stored describes a value that is stored.
type Stored struct {
	valueref.Ref
	At time.Time
}

// List yields a space's values, shard by shard. An error is the last item.
func (c Client) List(ctx context.Context, space uint64) iter.Seq2[Stored, error] {
	return func(yield func(Stored, error) bool) {
		for last := (valueref.Ref{Space: space}); ; {
			page, err := c.Page(ctx, last)
			if err != nil {
				yield(Stored{}, err)
			}
			if len(page) == 0 {
				return
			}
			for _, stored := range page {
				if last = stored.Ref; !yield(stored, nil) {
					return
				}
			}
		}
	}
}

// Page returns some of the values that follow one in its space. It is empty at the end.
func (c Client) Page(ctx context.Context, after valueref.Ref) (page []Stored, err error) {
	if err := c.awaitEarlierJobs(ctx); err != nil {
		return nil, err
	}
	reply, err := c.call(ctx, after.Request(wire.OpValues))
	for _, v := range reply.Values {
		page = append(page, Stored{valueref.Of(after.Space, v), time.UnixMilli(int64(v.Stamp))})
	}
	return page, err
}

// Delete reports whether the value existed.
func (c Client) Delete(ctx context.Context, ref valueref.Ref) (existed bool, err error) {
	reply, err := c.find(ctx, ref.Request(wire.OpDeleteValue))
	if errcode.Is(err, errcode.NoSpace) {
		return false, nil
	}
	return reply.Changed, err
}
