package wide

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// A home's leader decides how wide its bags are: as their owner has chosen, or else by widening.go. No answer to a
// client depends on what it decides.

type widths struct {
	// view is the catalog whose choices have been followed, and chosen has those that concern this shard.
	view   *topology.View
	chosen map[store.BagKey]string
}

// followChoices acts once on each width that an owner has chosen. It goes by the applied spans, so it waits for orders that are in the log.
func (l *Leader) followChoices() {
	view := l.Links.View()
	if view == nil || view == l.widths.view || l.Holds(command.KindEnlist) {
		return
	}
	followed := l.widths.chosen
	l.widths.view, l.widths.chosen = view, map[store.BagKey]string{}
	for _, record := range view.BagsForHomes() {
		bag := command.Bag{Space: record.Space, Signature: record.Signature}
		record.Width = view.ChosenWidth(record.Space, record.Signature)
		if record.Width == "" || !l.IsHomeOf(bag) {
			continue
		}
		l.widths.chosen[kernel.KeyOf(bag)] = record.Width
		switch record.Width {
		case followed[kernel.KeyOf(bag)]:
		case admin.Wide:
			l.open(bag, (&tuple.Placement{Shards: view.Shards}).All())
		case admin.Ordered:
			l.drain(bag, l.openParts(bag))
		}
	}
}

// openParts returns the shards that have been ordered to store a bag's new tuples, in rising order.
func (l *Leader) openParts(bag command.Bag) (shards []uint32) {
	if span := l.Machine.Spans.Span(bag.Space, bag.Signature); span != nil {
		for _, part := range span.Parts {
			if part.Order == command.Open {
				shards = append(shards, part.Shard)
			}
		}
	}
	return shards
}

// open widens a bag if it is narrow, and gives it a part on each of the shards.
func (l *Leader) open(bag command.Bag, shards []uint32) {
	opened := l.openParts(bag)
	shards = slices.DeleteFunc(shards, func(shard uint32) bool {
		_, isOpen := slices.BinarySearch(opened, shard)
		return isOpen || shard == l.Shard
	})
	enlist := l.NewCall(&command.Enlist{Bag: bag, Shards: shards, Order: command.Open})
	if l.Machine.Spans.Span(bag.Space, bag.Signature) == nil {
		l.ProposeOwn(&command.Widen{Bag: bag})
	}
	if len(shards) > 0 {
		l.spans.unlisted = append(l.spans.unlisted, enlist)
	}
}

func (l *Leader) drain(bag command.Bag, shards []uint32) {
	if len(shards) > 0 {
		l.ProposeOwn(&command.Enlist{Bag: bag, Shards: shards, Order: command.Drain})
	}
}

// isOpening reports whether an Enlist of the bag waits for its listing.
func (l *Leader) isOpening(bag command.Bag) bool {
	return slices.ContainsFunc(l.spans.unlisted, func(c *kernel.Call) bool { return kernel.KeyOf(c.Command.(*command.Enlist).Bag) == kernel.KeyOf(bag) })
}

func (l *Leader) servePartReport(c *kernel.Call, asked *command.PartReport) {
	bag := asked.Bag
	switch isOpen := slices.Contains(l.openParts(bag), asked.Shard); {
	case asked.NeedsPart && !isOpen,
		asked.IsIdle && isOpen && l.widths.chosen[kernel.KeyOf(bag)] != admin.Wide:
		l.drain(bag, []uint32{asked.Shard})
	case asked.Jobs > 0:
		l.widening.jobsFrom[partID{bag: kernel.KeyOf(bag), shard: asked.Shard}] = asked.Jobs
	}
	c.Answer(command.Outcome{Status: command.Done})
}
