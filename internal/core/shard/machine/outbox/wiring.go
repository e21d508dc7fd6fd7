// Package outbox holds a shard's numbered messages to other shards until they have taken effect there.
package outbox

import (
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Kernel is what this package needs of the machine's kernel.
type Kernel interface {
	NoteMessageDropped(message base.NumberedMessage)
}

// Groups is what this package needs of package groups.
type Groups interface {
	HoldsWait(space uint64, pattern *tuple.Pattern) bool
	SendDueReports()
}

type wiring struct {
	*base.Common
	kernel Kernel
	groups Groups
}

// Wire connects the feature to its machine. It comes before any other call.
func (st *State) Wire(common *base.Common, kernel Kernel, groups Groups) {
	st.wiring = wiring{common, kernel, groups}
}
