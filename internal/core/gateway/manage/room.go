// Package manage serves the requests that read or change the catalog: spaces, quotas, pauses and the settings of bags.
package manage

import (
	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Room finishes the drops of spaces that other nodes have begun.
type Room struct {
	*kernel.Gateway
	announceSpaces func(done func())
	resumingDrop   bool
	lookups        map[string]*lookups
}

// New returns the room of one gateway. announceSpaces tells the other gateways of its spaces.
func New(g *kernel.Gateway, announceSpaces func(done func())) *Room {
	return &Room{Gateway: g, announceSpaces: announceSpaces, lookups: map[string]*lookups{}}
}

// OperationFor returns the operation of a request that reads or changes the catalog.
func (g *Room) OperationFor(r *wire.Request) kernel.Operation {
	switch r.Op {
	case wire.OpSpace:
		return &spaceLookup{room: g}
	case wire.OpBag:
		return new(bagShow)
	case wire.OpSetBag:
		return new(bagSet)
	default:
		return g.newAdminOperation(r.Name)
	}
}

func (g *Room) newAdminOperation(name string) kernel.Operation {
	switch name {
	case admin.ListSpaces:
		return new(spaceList)
	case admin.Pause, admin.Unpause:
		return new(pauseChange)
	case admin.SetSpace:
		return new(spaceSet)
	case admin.CreateSpace:
		return &spaceCreation{room: g}
	case admin.DropSpace, admin.EmptySpace:
		return &spaceDrop{room: g}
	default:
		return new(catalogCommand)
	}
}
