package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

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
	// The count replaces an ID from before this request, so that only a later emptying fails the wait.
	count := wire.Request{Op: wire.OpCount, Pattern: request.Pattern}
	counted, err := x.callInSpace(ctx, &count)
	if err != nil {
		return err
	}
	counted.Keep()
	err = loop.NewSpace(x.session, x.r.PathValue("space")).Wait(ctx, count.Space, &awaited)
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

func (printer) replyWaited(_ *wire.Request, reply *wire.Reply) json.RawMessage {
	return fmt.Appendf(nil, `{"parked":%d}`, reply.Parked)
}
