package machine

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A recovery may take a home back to before it listed a part, or a part back to before it closed. So every shard then logs Respan.
// A home lists all shards in each of its spans, and those that have no part soon leave again. A part stores nothing new
// until its home has done so. See journal/wide-recovery.md.

// Respanned returns the Base of the last Respan, or zero.
func (m *Machine) Respanned() uint64 { return m.ledger.respanned }

func (m *Machine) respan(c *command.Respan) {
	if c.Base == m.ledger.respanned {
		return
	}
	m.ledger.respanned = c.Base
	if m.Version() >= wire.Version5 {
		m.giveUpOpenPuts()
	}
	for bag, part := range m.ledger.parts {
		if part.Epoch < c.Base {
			part.Order = command.Drain
			m.ledger.parts[bag] = part
		}
	}
	for _, bag := range c.Bags {
		m.widen(&command.Widen{Bag: bag}, nil)
	}
	for _, bag := range m.homeBags() {
		m.putSpan(bag, func(span *command.WideBag, epoch uint64) {
			var parts []command.Listed
			for shard := range c.Shards {
				if i, found := findPart(span, shard); found {
					parts = append(parts, command.Listed{Shard: shard, Order: span.Parts[i].Order, Epoch: epoch})
				} else if shard != m.shard {
					parts = append(parts, command.Listed{Shard: shard, Order: command.Drain, Epoch: epoch})
				}
			}
			span.Parts, span.GrewAt = parts, epoch // A gateway may know a smaller span that has been lost.
		})
	}
}

func (m *Machine) homeBags() (bags []command.Bag) {
	for _, space := range m.WideSpaces() {
		for _, span := range m.WideBags(space) {
			bags = append(bags, command.Bag{Space: space, Signature: span.Signature})
		}
	}
	return bags
}
