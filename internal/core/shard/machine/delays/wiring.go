// Package delays keeps delayed tuples until a logged clock reading says that they are due.
package delays

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/store"
)

// Kernel is what this package needs of the machine's kernel.
type Kernel interface {
	Insert(bag store.BagKey, count int, batch []byte) (first uint64)
	InsertHaul(bag store.BagKey, haul *command.Outcome) (first uint64)
	Remove(bag store.BagKey, span command.Span, haul *command.Outcome)
}

// Returned is what this package needs of package returned.
type Returned interface {
	Mark(bag store.BagKey, first uint64, end uint64, comebacks uint8)
}

type wiring struct {
	*base.Common
	kernel   Kernel
	returned Returned
}

// Wire connects the feature to its machine. It comes before any other call.
func (st *State) Wire(common *base.Common, kernel Kernel, returned Returned) {
	st.wiring = wiring{common, kernel, returned}
}
