package httpapi

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/shardline/shardline/internal/client/campaign"
	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// serveWait answers at the campaign's end, with the number of jobs that are parked.
func (o operation) serveWait(ctx context.Context, x *exchange, request *wire.Request) error {
	parked, err := campaign.Wait(*request, func(step *wire.Request) (wire.Reply, error) {
		d, err := x.callInSpace(ctx, step)
		if err != nil {
			return wire.Reply{}, err
		}
		d.Keep()
		return d.Reply, nil
	})
	if err != nil {
		return err
	}
	d := &session.Delivery{}
	if parked != nil {
		d.Parked = parked.Jobs
	}
	return x.deliver(request, d, func() any { return o.reply(newPrinter(false), request, &d.Reply) })
}

func (printer) replyWaited(_ *wire.Request, reply *wire.Reply) json.RawMessage {
	return fmt.Appendf(nil, `{"parked":%d}`, reply.Parked)
}
