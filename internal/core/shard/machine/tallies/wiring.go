// Package tallies counts each bag's finished jobs and removed tuples, in tables of bounded size.
package tallies

import "github.com/shardline/shardline/internal/core/shard/machine/base"

type wiring struct {
	*base.Common
}

// Wire connects the feature to its machine. It comes before any other call.
func (st *State) Wire(common *base.Common) {
	st.wiring = wiring{common}
}
