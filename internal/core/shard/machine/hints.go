package machine

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// searchHints are those of the command that is being run, by what they looked for.
type searchHints map[sought]*command.SearchHint

type sought struct {
	space    uint64
	pattern  string
	priority uint8
}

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

// UpdatesToSearch visits the updates among a Settle's or Deliver's effects here that NeedsPick.
func (m *Machine) UpdatesToSearch(effects command.Command, visit func(space uint64, pattern []byte)) {
	var messages []command.Message
	switch c := effects.(type) {
	case *command.Settle:
		messages = c.Local
	case *command.Deliver:
		messages = c.Messages
	}
	for i := range messages {
		if messages[i].IsPacked() {
			continue
		}
		for _, u := range m.open(&messages[i]).Updates {
			if m.NeedsPick(messages[i].Space, &u) {
				visit(messages[i].Space, u.Pattern)
			}
		}
	}
}

// hinted returns where to start searching a bag for an update's match.
func (m *Machine) hinted(bag store.BagKey, pattern []byte) (from uint64) {
	if m.searchHints == nil {
		return 0
	}
	seen := m.searchHints[sought{bag.Space(), string(pattern), bag.Priority()}]
	if seen == nil {
		return 0
	}
	if seen.First != 0 {
		if first, _, count, _ := m.store.Span(bag, seen.First, 1, limits.TupleBytes); count > 0 && first == seen.First {
			return first
		}
	}
	return seen.Next
}
