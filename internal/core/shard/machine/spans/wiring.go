// Package spans records which shards have parts of a wide bag, and which parts this shard has.
package spans

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/store"
)

// Kernel is what this package needs of the machine's kernel.
type Kernel interface {
	GiveUpOpenPuts()
	HasDrained(bag store.BagKey) bool
}

// Caps is what this package needs of package caps.
type Caps interface {
	Cap(bag store.BagKey) command.Cap
	Set(c *command.SetCap)
}

type wiring struct {
	*base.Common
	kernel Kernel
	caps   Caps
}

// Wire connects the feature to its machine. It comes before any other call.
func (st *State) Wire(common *base.Common, kernel Kernel, caps Caps) {
	st.wiring = wiring{common, kernel, caps}
}
