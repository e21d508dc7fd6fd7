package httpapi

import (
	"context"

	"github.com/shardline/shardline/internal/client/ranking"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func (o operation) serveTop(ctx context.Context, x *exchange, request *wire.Request, strictTypes bool, p printer) error {
	call := ranking.Call(func(part wire.Request) (wire.Reply, error) {
		d, err := x.callInSpace(ctx, &part)
		if err != nil {
			return wire.Reply{}, err
		}
		return *d, nil
	})
	d := &wire.Reply{}
	var err error
	if d.Tuples, err = ranking.Matches(*request, strictTypes, call.Noting(func(note string) { d.Message = note })); err != nil {
		return err
	}
	return x.deliver(request, d, func() any { return o.reply(p, request, d) })
}
