// Package previews unpacks the tuples of large entries off the loop, before those are applied.
package previews

import "github.com/shardline/shardline/internal/core/shard/machine/base"

type wiring struct {
	*base.Common
}

// Wire connects the feature to its machine. It comes before any other call.
func (st *State) Wire(common *base.Common) {
	st.wiring = wiring{common}
}
