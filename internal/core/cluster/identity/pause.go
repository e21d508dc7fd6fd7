package identity

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/cluster/folder"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Paused reports whether a recovery has stopped the node. It then neither sends nor hears anything.
func (g *Gate) Paused() bool { return g.me.Pause != nil }

// Pause stops the node for the recovery with this ballot, once that is on disk. The node must not be Saving.
func (g *Gate) Pause(ballot uint64, done func(error)) {
	me := *g.me
	me.Pause, me.Marked = &folder.Pause{Ballot: ballot, Nonce: g.env.Random()}, max(me.Marked, wire.Version4)
	if g.Paused() {
		me.Pause.Nonce = g.me.Pause.Nonce
	}
	g.node.Save(me, nil, func(err error) {
		if err == nil {
			g.me.Pause, g.me.Marked = me.Pause, me.Marked
		}
		done(err)
	})
}

// Enter takes a paused node into a recovery's branch, once that and the branch's first catalog are on disk. The node must not be Saving.
func (g *Gate) Enter(b *folder.Branch, catalog []byte, done func(error)) {
	enter := func(me *folder.Identity) {
		me.Branch, me.StartsSince, me.Pause, me.Copy, me.Listing = b, b.ID, nil, nil, nil
	}
	me := *g.me
	enter(&me)
	g.node.Save(me, catalog, func(err error) {
		if err == nil {
			enter(g.me)
			g.settler = nil
			g.node.Host().ForgetStarts(b.ID)
		}
		done(err)
	})
}

// Leads returns the addresses of nodes that an unsettled copy has come across, or else those of the copies that ask this node.
func (g *Gate) Leads() (addrs []string) {
	if g.Settled() {
		for _, waiting := range g.WaitingCopies() {
			addrs = append(addrs, waiting.Addr)
		}
		return addrs
	}
	return slices.Sorted(maps.Keys(g.settler.leads))
}
