// Package replacements counts replaced tuples, so that a leader can tell whether a scan may go on without a view.
package replacements

import "github.com/shardline/shardline/internal/core/shard/machine/base"

type wiring struct {
	*base.Common
}

// Wire connects the feature to its machine. It comes before any other call.
func (st *State) Wire(common *base.Common) {
	st.wiring = wiring{common}
}
