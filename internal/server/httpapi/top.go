package httpapi

import (
	"context"

	"github.com/shardline/shardline/internal/client/ranking"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func (o operation) serveTop(ctx context.Context, x *exchange, request *wire.Request, strictTypes bool, p printer) error {
	best, err := ranking.Matches(*request, strictTypes, func(part wire.Request) (wire.Reply, error) {
		d, err := x.callInSpace(ctx, &part)
		if err != nil {
			return wire.Reply{}, err
		}
		return *d, nil
	})
	if err != nil {
		return err
	}
	d := &wire.Reply{Tuples: best}
	return x.deliver(request, d, func() any { return o.reply(p, request, d) })
}
