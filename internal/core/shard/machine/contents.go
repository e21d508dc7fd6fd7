package machine

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/store"
)

// Contents are what a recovery compares with the catalog. The bags may be repeated.
type Contents struct {
	// WideBags have a span or have had a part here.
	WideBags []command.Bag
	Caps     []command.SetCap
	Spaces   []uint64
}

// Contents returns those that the replica will have once these entries are applied.
func (m *Machine) Contents(unapplied [][]byte) Contents {
	all := Contents{WideBags: m.Spans.HomeBags(), Spaces: m.Spaces()}
	for _, part := range m.Spans.PartRecords() {
		key := store.BagKey(part.Bag)
		all.WideBags = append(all.WideBags, command.Bag{Space: key.Space(), Signature: key.Signature()})
	}
	for _, key := range m.Caps.CappedBags() {
		all.Caps = append(all.Caps, command.SetCap{Bag: command.Bag{Space: key.Space(), Signature: key.Signature()}, Cap: m.Caps.Cap(key)})
	}
	for _, entry := range unapplied {
		for _, rest := base.SplitEntry(entry); len(rest) > 0; {
			var c command.Logged
			rest = m.decodeOver(&c, rest)
			if !m.Dropped(command.OwnSpace(command.SpaceOf(c.Command))) {
				all.add(c.Command)
			}
		}
	}
	return all
}

func (all *Contents) add(c command.Command) {
	if space := command.OwnSpace(command.SpaceOf(c)); space != 0 && !slices.Contains(all.Spaces, space) {
		all.Spaces = append(all.Spaces, space)
	}
	switch c := c.(type) {
	case *command.SetCap:
		all.Caps = append(all.Caps, *c)
	case *command.Widen:
		all.WideBags = append(all.WideBags, c.Bag)
	case *command.Obey:
		all.WideBags = append(all.WideBags, c.Bag)
	case *command.Try:
		for _, order := range c.Orders {
			all.WideBags = append(all.WideBags, order.Bag)
		}
	}
}
