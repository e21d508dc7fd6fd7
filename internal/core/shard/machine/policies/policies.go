// Package policies keeps the latest policy of each space that a shard has logged. Its caps act on every replica.
// The rest is kept for later leaders, since it is they who admit writes and choose jobs.
package policies

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/shard/policy"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Caps is what this package needs of package caps.
type Caps interface{ Set(*command.SetCap) }

// State is a shard's policies.
type State struct {
	*base.Common
	caps    Caps
	bySpace map[uint64]policy.Policy
}

// Wire connects the feature to its machine. It comes before any other call.
func (st *State) Wire(common *base.Common, caps Caps) { st.Common, st.caps = common, caps }

// Set keeps a policy, unless a later one has come. Each cap has a serial of its own, so even a late copy's caps may be news.
func (st *State) Set(p *policy.Policy) {
	if old := st.bySpace[p.Space]; !st.Dropped(p.Space) && p.Replaces(&old) {
		st.bySpace[p.Space] = *p
	}
	for _, c := range p.Caps {
		st.caps.Set(command.SetCapOf(p.Space, c))
	}
}

// Pause is Set for the logs of release 0.5.
func (st *State) Pause(c *command.Pause) { st.Set(c.Over(new(st.bySpace[c.Space]))) }

// All returns the policies in the order of their spaces.
func (st *State) All() []policy.Policy {
	return slices.SortedFunc(maps.Values(st.bySpace), func(a, b policy.Policy) int { return cmp.Compare(a.Space, b.Space) })
}

// DropSpace forgets a space.
func (st *State) DropSpace(space uint64) { delete(st.bySpace, space) }

// Save returns this package's share of the ledger's record. Before version 6, that is what release 0.5 can read.
func (st *State) Save() (policies []policy.Policy, pauses []command.Pause) {
	if st.Version() >= wire.Version6 {
		return st.All(), nil
	}
	for _, p := range st.All() {
		pauses = append(pauses, *command.PauseOf(&p))
	}
	return nil, pauses
}

// Load restores what Save returned.
func (st *State) Load(policies []policy.Policy, pauses []command.Pause) {
	st.bySpace = map[uint64]policy.Policy{}
	for _, p := range policies {
		st.bySpace[p.Space] = p
	}
	for _, pause := range pauses {
		st.bySpace[pause.Space] = *pause.Over(new(policy.Policy))
	}
}
