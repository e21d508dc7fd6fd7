package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/shardline/shardline/internal/client/campaign"
	"github.com/shardline/shardline/internal/client/loop"
	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// jobsLeft is the code of a wait that misses its jobs by int against float. The libraries find that out themselves.
const jobsLeft errcode.Code = "jobs_left"

// serveWait answers at the campaign's end, with the number of jobs that are parked.
func (o operation) serveWait(ctx context.Context, x *exchange, request *wire.Request) error {
	var awaited loop.Campaign
	for _, encoded := range append(slices.Clip(request.After), request.Pattern) {
		stage, err := tuple.ParsePattern(encoded)
		if err != nil {
			return err
		}
		awaited.Stages = append(awaited.Stages, stage)
	}
	awaited.Pattern, _, _ = tuple.Decode(request.Pattern) // it has been parsed
	err := x.await(ctx, &awaited)
	d := &session.Delivery{}
	switch parked, isParked := errors.AsType[*campaign.Parked](err); {
	case isParked:
		d.Parked = parked.Jobs
	case errors.Is(err, loop.ErrJobsLeft):
		return errcode.New(jobsLeft, "%v", err)
	case err != nil:
		return err
	}
	return x.deliver(request, d, func() any { return o.reply(newPrinter(false), request, &d.Reply) })
}

// await fails for an emptied space only if that happened during this request. The session's ID may be older, so
// the name is looked up beside the wait, which would otherwise need one more round trip.
func (x *exchange) await(ctx context.Context, awaited *loop.Campaign) error {
	name := x.r.PathValue("space")
	known, err := x.session.SpaceID(ctx, name)
	if err != nil {
		return err
	}
	var current uint64
	var lookingUp sync.WaitGroup
	defer lookingUp.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	lookingUp.Go(func() { current, _ = x.session.LookUpSpace(ctx, name) })
	space := loop.NewSpace(x.session, name)
	if err = space.Wait(ctx, known, awaited); !errors.Is(err, &errcode.Error{Code: errcode.NoSpace}) {
		return err
	}
	if lookingUp.Wait(); current == known {
		return err
	}
	return space.Wait(ctx, current, awaited) // After a failed lookup, this makes another.
}

func (printer) replyWaited(_ *wire.Request, reply *wire.Reply) json.RawMessage {
	return fmt.Appendf(nil, `{"parked":%d}`, reply.Parked)
}
