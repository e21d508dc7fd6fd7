// Package probes remembers enough about recent inserts for a new leader to confirm that a pattern has had no match.
package probes

import "github.com/shardline/shardline/internal/core/shard/machine/base"

type wiring struct {
	*base.Common
}

// Wire connects the feature to its machine. It comes before any other call.
func (st *State) Wire(common *base.Common) {
	st.wiring = wiring{common}
}
