package updates

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// searchHints are those of the command that is being run, by what they looked for.
type searchHints map[sought]*command.SearchHint

type sought struct {
	space    uint64
	pattern  string
	priority uint8
}

// UseHints is given those of each command before it runs.
func (st *State) UseHints(list []command.SearchHint) { st.searchHints = indexHints(list) }

func indexHints(list []command.SearchHint) searchHints {
	if len(list) == 0 {
		return nil
	}
	index := make(searchHints, len(list))
	for i := range list {
		index[sought{list[i].Space, string(list[i].Pattern), list[i].Priority}] = &list[i]
	}
	return index
}

// UpdatesToSearch visits the updates that a command runs here, other than a client's own, if they NeedsPick.
func (st *State) UpdatesToSearch(effects command.Command, visit func(space uint64, pattern []byte)) {
	var seen map[sought]bool
	search := func(space uint64, pattern []byte) {
		if !st.NeedsPick(space, &wire.Update{Pattern: pattern}) {
			return
		}
		if seen == nil {
			seen = map[sought]bool{}
		}
		if key := (sought{space: space, pattern: string(pattern)}); !seen[key] {
			seen[key] = true
			visit(space, pattern)
		}
	}
	st.eachUpdate(effects, func(space uint64, u *wire.Update) {
		if u.Numbers == 0 || u.IsKeepBest() {
			search(space, u.Pattern)
			return
		}
		for _, pattern := range st.patternsOf(space, u) {
			search(space, pattern)
		}
	})
}

func (st *State) eachUpdate(effects command.Command, visit func(space uint64, u *wire.Update)) {
	var messages []command.Message
	switch c := effects.(type) {
	case *command.Settle:
		messages = c.Local
	case *command.Deliver:
		messages = c.Messages
	case *command.Resolve:
		for _, finding := range c.Findings {
			if finding.Shard == st.ShardID {
				visit(c.Space, finding.Update())
			}
		}
	case *command.Try:
		for i := range c.Trials {
			visit(c.Space, &c.Trials[i].Update)
		}
	}
	for i := range messages {
		if messages[i].IsPacked() {
			continue
		}
		updates := st.OpenMessage(&messages[i]).Updates
		for u := range updates {
			visit(messages[i].Space, &updates[u])
		}
	}
}

// hinted returns where to start searching a bag for an update's match.
func (st *State) hinted(bag store.BagKey, pattern []byte) (from uint64) {
	if st.searchHints == nil {
		return 0
	}
	seen := st.searchHints[sought{bag.Space(), string(pattern), bag.Priority()}]
	if seen == nil {
		return 0
	}
	if seen.First != 0 {
		if first, _, count, _ := st.Store.Span(bag, seen.First, 1, limits.TupleBytes); count > 0 && first == seen.First {
			return first
		}
	}
	return seen.Next
}
