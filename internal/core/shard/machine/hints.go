package machine

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// searchHints are those of the command that is being run, by what they looked for.
type searchHints map[sought]*command.SearchHint

type sought struct {
	space   uint64
	pattern string
}

func indexHints(list []command.SearchHint) searchHints {
	if len(list) == 0 {
		return nil
	}
	index := make(searchHints, len(list))
	for i := range list {
		index[sought{list[i].Space, string(list[i].Pattern)}] = &list[i]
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

// hinted returns where to start searching for an effect's match, or nil for the whole bag.
func (m *Machine) hinted(space uint64, u *wire.Update) *command.Pick {
	if m.searchHints == nil {
		return nil
	}
	seen := m.searchHints[sought{space, string(u.Pattern)}]
	if seen == nil {
		return nil
	}
	if seen.First != 0 {
		if first, _, count, _ := m.store.Span(m.target(space, u.Pattern).bag, seen.First, 1, limits.TupleBytes); count > 0 && first == seen.First {
			return &command.Pick{From: first}
		}
	}
	return &command.Pick{From: seen.Next}
}
