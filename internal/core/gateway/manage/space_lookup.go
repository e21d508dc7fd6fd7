package gateway

import (
	"encoding/json"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// spaceLookup answers with an ID that the name had at some instant of the call.
type spaceLookup struct{ readOnly }

func (o *spaceLookup) start() {
	o.after(catalogTimeout, func() { o.confirmCachedSpace(0) })
	o.afterSync(func() {
		if space, ok := o.gateway.cluster.View().SpaceByName(o.Name); ok {
			o.replySpace(space)
		} else {
			o.fail(errcode.New(errcode.NoSpace, "there is no space %q; make it with: shardline space create", o.Name))
		}
	})
}

func (o *spaceLookup) replySpace(space admin.Space) {
	reply := &wire.Reply{Space: space.ID, JoinsNumbers: space.JoinsNumbers}
	if recoveries := o.gateway.cluster.View().RecoveriesOf(space.ID); recoveries.Last() != 0 {
		reply.Body, _ = json.Marshal(recoveries) // plain data
	}
	o.reply(reply)
}

// confirmCachedSpace lets clients start while the catalog is down. The catalog retires an ID only
// after every shard has dropped it, so any one shard that still serves it proves the cached ID current.
// asked counts the shards that have been tried, and each round tries four times as many.
func (o *spaceLookup) confirmCachedSpace(asked uint32) {
	view := o.gateway.cluster.View()
	space, ok := view.SpaceByName(o.Name)
	if !ok || asked == view.Shards {
		return
	}
	probe := &command.Read{Query: command.Query{Space: space.ID, Pattern: unlikelyPattern}, IfNone: command.Probe}
	for end := min(4*asked+4, view.Shards); asked < end; asked++ {
		o.call((uint32(o.gateway.cluster.Self())%view.Shards+asked)%view.Shards, probe, func(a *command.Answer) {
			if status := a.Outcome.Status; status == command.Done || status == command.None {
				o.replySpace(space)
			}
		})
	}
	o.after(catalogTimeout, func() { o.confirmCachedSpace(asked) })
}
