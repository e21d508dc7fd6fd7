// Package bills keeps the bill of each space whose bill is on this shard, as the sum of its loops' latest accounts.
// All of it is in records of that space, so it is saved, backed up and dropped with the space.
package bills

import "github.com/shardline/shardline/internal/core/shard/machine/base"

// State is the bills of one replica.
type State struct {
	*base.Common
}

// Wire connects the feature to its machine. It comes before any other call.
func (st *State) Wire(common *base.Common) { st.Common = common }
