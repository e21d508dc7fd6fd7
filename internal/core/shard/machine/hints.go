package machine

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
func (m *Machine) UpdatesToSearch(effects command.Command, visit func(space uint64, pattern []byte)) {
	var messages []command.Message
	switch c := effects.(type) {
	case *command.Settle:
		messages = c.Local
	case *command.Deliver:
		messages = c.Messages
	case *command.Resolve:
		for _, finding := range c.Findings {
			if finding.Shard == m.shard && m.NeedsPick(c.Space, &wire.Update{Pattern: finding.Pattern}) {
				visit(c.Space, finding.Pattern)
			}
		}
	case *command.Try:
		seen := map[string]bool{}
		for _, trial := range c.Trials {
			if pattern := trial.Update.Pattern; !seen[string(pattern)] && m.NeedsPick(c.Space, &trial.Update) {
				seen[string(pattern)] = true
				visit(c.Space, pattern)
			}
		}
	}
	for i := range messages {
		if messages[i].IsPacked() {
			continue
		}
		for _, u := range m.open(&messages[i]).Updates {
			patterns := [][]byte{u.Pattern}
			if u.Numbers != 0 && u.Kind == wire.Add {
				patterns = m.patternsOf(messages[i].Space, u)
			}
			for _, pattern := range patterns {
				if m.NeedsPick(messages[i].Space, &wire.Update{Pattern: pattern}) {
					visit(messages[i].Space, pattern)
				}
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
