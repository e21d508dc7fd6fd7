package manage

import (
	"encoding/json"
	"slices"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// spaceLookup answers with an ID that the name had at some instant of the call.
type spaceLookup struct {
	kernel.ReadOnly
	room *Room
	// isOver is set once it has ended.
	isOver bool
}

func (o *spaceLookup) Leave() { o.isOver = true }

func (o *spaceLookup) Start() {
	o.room.watchLookup(o)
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

const lookupsGather = kernel.CatalogTimeout / 4

// lookups are those of one name that began within lookupsGather. They share their questions to the shards,
// since the catalog is late just when a whole fleet boots.
type lookups struct {
	name    string
	waiting []*spaceLookup
	calls   []*link.Call
}

func (g *Room) watchLookup(o *spaceLookup) {
	all := g.lookups[o.Name]
	if all == nil {
		all = &lookups{name: o.Name}
		g.lookups[o.Name] = all
		g.Later(lookupsGather, func() { delete(g.lookups, all.name) }) // A question proves nothing to a lookup that begins after it.
		g.Later(kernel.CatalogTimeout, func() { g.confirmCachedSpace(all) })
	}
	all.waiting = append(all.waiting, o)
}

// confirmCachedSpace lets clients start while the catalog is down. The catalog retires an ID only
// after every shard has dropped it, so any one shard that still serves it proves the cached ID current.
// Each round tries four times as many shards as the one before.
func (g *Room) confirmCachedSpace(all *lookups) {
	view := g.Cluster.View()
	space, ok := view.SpaceByName(all.name)
	if all.waiting = slices.DeleteFunc(all.waiting, func(o *spaceLookup) bool { return o.isOver }); !ok || len(all.waiting) == 0 {
		for _, call := range all.calls {
			if call.Waiting() {
				g.Links.Withdraw(call, nil)
			}
		}
		return
	}
	probe := &command.Read{Query: command.Query{Space: space.ID, Pattern: kernel.UnlikelyPattern}, IfNone: command.Probe}
	asked := uint32(len(all.calls))
	for end := min(4*asked+4, view.Shards); asked < end; asked++ {
		all.calls = append(all.calls, g.Call((uint32(g.Cluster.Self())%view.Shards+asked)%view.Shards, probe, func(a *command.Answer) {
			if status := a.Outcome.Status; status == command.Done || status == command.None {
				for _, o := range all.waiting {
					o.replySpace(space)
				}
				all.waiting = nil
			}
		}))
	}
	g.Later(kernel.CatalogTimeout, func() { g.confirmCachedSpace(all) })
}
