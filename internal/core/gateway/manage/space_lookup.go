package manage

import (
	"encoding/json"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// spaceLookup answers with an ID that the name had at some instant of the call.
type spaceLookup struct{ kernel.ReadOnly }

func (o *spaceLookup) Start() {
	o.Later(kernel.CatalogTimeout, func() { o.confirmCachedSpace(0) })
	o.AfterSync(func() {
		if space, ok := o.Gateway.Cluster.View().SpaceByName(o.Name); ok {
			o.replySpace(space)
		} else {
			o.Fail(errcode.New(errcode.NoSpace, "there is no space %q; make it with: shardline space create", o.Name))
		}
	})
}

func (o *spaceLookup) replySpace(space admin.Space) {
	reply := &wire.Reply{Space: space.ID, JoinsNumbers: space.JoinsNumbers}
	if recoveries := o.Gateway.Cluster.View().RecoveriesOf(space.ID); recoveries.Last() != 0 {
		reply.Body, _ = json.Marshal(recoveries) // plain data
	}
	o.Reply(reply)
}

// confirmCachedSpace lets clients start while the catalog is down. The catalog retires an ID only
// after every shard has dropped it, so any one shard that still serves it proves the cached ID current.
// asked counts the shards that have been tried, and each round tries four times as many.
func (o *spaceLookup) confirmCachedSpace(asked uint32) {
	view := o.Gateway.Cluster.View()
	space, ok := view.SpaceByName(o.Name)
	if !ok || asked == view.Shards {
		return
	}
	probe := &command.Read{Query: command.Query{Space: space.ID, Pattern: kernel.UnlikelyPattern}, IfNone: command.Probe}
	for end := min(4*asked+4, view.Shards); asked < end; asked++ {
		o.Call((uint32(o.Gateway.Cluster.Self())%view.Shards+asked)%view.Shards, probe, func(a *command.Answer) {
			if status := a.Outcome.Status; status == command.Done || status == command.None {
				o.replySpace(space)
			}
		})
	}
	o.Later(kernel.CatalogTimeout, func() { o.confirmCachedSpace(asked) })
}
