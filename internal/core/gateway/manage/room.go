package gateway

import (
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// manageRoom finishes the drops of spaces that other nodes have begun.
type manageRoom struct {
	*Gateway
	resumingDrop bool
}

func newManageRoom(g *Gateway) *manageRoom { return &manageRoom{Gateway: g} }

// operationFor returns the operation of a request that reads or changes the catalog.
func (*manageRoom) operationFor(r *wire.Request) operation {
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

func newAdminOperation(name string) operation {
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
