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
	resumingDrop bool
}

// New returns the room of one gateway.
func New(g *kernel.Gateway) *Room { return &Room{Gateway: g} }

// OperationFor returns the operation of a request that reads or changes the catalog.
func (*Room) OperationFor(r *wire.Request) kernel.Operation {
	switch r.Op {
	case wire.OpSpace:
		return new(spaceLookup)
	case wire.OpBag:
		return new(bagShow)
	case wire.OpSetBag:
		return new(bagSet)
	default:
		return newAdminOperation(r.Name)
	}
}

func newAdminOperation(name string) kernel.Operation {
	switch name {
	case admin.ListSpaces:
		return new(spaceList)
	case admin.Pause, admin.Unpause:
		return new(pauseChange)
	case admin.SetSpace:
		return new(spaceSet)
	case admin.DropSpace, admin.EmptySpace:
		return new(spaceDrop)
	default:
		return new(catalogCommand)
	}
}
