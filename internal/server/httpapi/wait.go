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
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// These endings of a campaign are errors.
const (
	jobsLeft    errcode.Code = wire.CampaignJobsLeft
	noJobs      errcode.Code = wire.CampaignNoJobs
	pastUnknown errcode.Code = wire.CampaignPastUnknown
)

var remedies = map[errcode.Code]string{
	jobsLeft:    `{"any":"any"} in that field matches both`,
	noJobs:      `If that stage may be empty, send "allow_empty": true`,
	pastUnknown: `If that stage has ended or may be empty, send "allow_empty": true`,
}

func readAllowEmpty(m *members, r *wire.Request) {
	r.Judging = new(wire.Judging)
	m.decode("allow_empty", &r.Judging.AllowEmpty, "true or false")
}

// serveWait answers at the campaign's end, with the number of jobs that are parked.
func (o operation) serveWait(ctx context.Context, x *exchange, request *wire.Request) error {
	awaited := loop.Campaign{AllowParked: true, AllowEmpty: request.Judging.AllowEmpty}
	for _, encoded := range append(slices.Clip(request.After), request.Pattern) {
		stage, err := tuple.ParsePattern(encoded)
		if err != nil {
			return err
		}
		awaited.Stages = append(awaited.Stages, stage)
	}
	verdict, err := x.await(ctx, &awaited)
	if failure, ok := errors.AsType[*campaign.Failure](err); ok {
		code := errcode.Code(failure.Ending)
		return errcode.New(code, "%s. %s", failure.Message, remedies[code])
	} else if err != nil {
		return err
	}
	d := &wire.Reply{Parked: verdict.Parked}
	return x.deliver(request, d, func() any { return o.reply(newPrinter(false), request, d) })
}

// await fails for an emptied space only if that happened during this request. The session's ID may be older, so
// the name is looked up beside the wait, which would otherwise need one more round trip.
func (x *exchange) await(ctx context.Context, awaited *loop.Campaign) (*wire.Verdict, error) {
	name := x.r.PathValue("space")
	known, err := x.spaceID(ctx)
	if err != nil {
		return nil, err
	}
	var current uint64
	var lookingUp sync.WaitGroup
	defer lookingUp.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	lookingUp.Go(func() { current, _ = x.session.LookUpSpace(ctx, name) })
	space := loop.NewSpace(x.session, name)
	verdict, err := space.Wait(ctx, known, awaited)
	if !errcode.Is(err, errcode.NoSpace) {
		return verdict, err
	}
	if lookingUp.Wait(); current == known || x.namedSpace != 0 {
		return nil, err
	}
	return space.Wait(ctx, current, awaited) // After a failed lookup, this makes another.
}

func (printer) replyWaited(_ *wire.Request, reply *wire.Reply) json.RawMessage {
	return fmt.Appendf(nil, `{"parked":%d}`, reply.Parked)
}
