package values

import (
	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/gateway/span"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// listing fills a page with the stored values that follow the request's, by shard and serial.
type listing struct {
	kernel.ReadOnly
	shard uint32
	page  wire.Reply
	ahead kernel.Lookahead
}

func (o *listing) Validate(*kernel.Preparer) error {
	switch {
	case o.Name != "":
		return errNamed
	case o.Value != nil && o.Value.Shard >= o.Placement.Shards:
		return errNoSuchValue
	}
	return nil
}

func (o *listing) Start() {
	var after wire.Value
	if o.Value != nil {
		after = *o.Value
	}
	o.shard = after.Shard
	o.InTurn(kernel.Search, func() { o.ask(after.Serial + 1) })
}

func (o *listing) ask(from uint64) {
	o.Call(o.shard, &command.ListValues{Space: o.Space, From: from}, o.add)
}

// add takes the present shard's answer. An empty page ends the listing, so only the last shard may leave it so.
func (o *listing) add(a *command.Answer) {
	if a.Outcome.Status != command.Done {
		o.Conclude(o.shard, &a.Outcome)
		return
	}
	sample := kernel.Sample{Bytes: len(a.Body)}
	for records := a.Body; len(records) > 0; sample.Count++ {
		var v wire.Value
		var err error
		if records, err = v.UnmarshalMsg(records); err != nil {
			o.Fail(err)
			return
		}
		o.page.Values = append(o.page.Values, v)
	}
	room := kernel.Sample{Count: command.ValuesPerPage - len(o.page.Values), Bytes: limits.BatchBytes}
	if o.shard++; room.Count <= 0 || o.shard == o.Placement.Shards {
		o.Reply(&o.page)
		return
	}
	if len(o.page.Values) == 0 || o.ahead.IsUnused() {
		o.ahead.Ask(&o.Request, span.All(o.Placement.Shards).Shards()[o.shard:], sample, room, &command.ListValues{Space: o.Space, From: 1})
	}
	switch isEmpty := len(o.page.Values) == 0; {
	case o.ahead.Has(o.shard) && isEmpty:
		o.ahead.Take(&o.Request, o.shard, o.add, nil)
	case o.ahead.Has(o.shard):
		o.ahead.Take(&o.Request, o.shard, o.add, func() { o.Reply(&o.page) })
	case isEmpty:
		o.ask(1)
	default:
		o.Reply(&o.page)
	}
}
