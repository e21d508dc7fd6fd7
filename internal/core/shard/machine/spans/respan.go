package spans

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A recovery may take a home back to before it listed a part, or a part back to before it closed. So every shard then logs Respan.
// A home lists all shards in each of its spans, and those that have no part soon leave again. A part stores nothing new
// until its home has done so. See journal/wide/wide-recovery.md.

// Respanned returns the Base of the last Respan, or zero.
func (st *State) Respanned() uint64 { return st.respanned }

// Respan makes spans and parts agree again after a recovery.
func (st *State) Respan(c *command.Respan) {
	if c.Base == st.respanned {
		return
	}
	st.respanned = c.Base
	if st.Version() >= wire.Version5 {
		st.kernel.GiveUpOpenPuts()
	}
	for bag, part := range st.parts {
		if part.Epoch < c.Base {
			part.Order = command.Drain
			st.parts[bag] = part
		}
	}
	for _, bag := range c.Bags {
		st.Widen(&command.Widen{Bag: bag}, nil)
	}
	for _, bag := range st.HomeBags() {
		st.putSpan(bag, func(span *command.WideBag, epoch uint64) {
			var parts []command.Listed
			for shard := range c.Shards {
				if i, found := base.FindPart(span, shard); found {
					parts = append(parts, command.Listed{Shard: shard, Order: span.Parts[i].Order, Epoch: epoch})
				} else if shard != st.ShardID {
					parts = append(parts, command.Listed{Shard: shard, Order: command.Drain, Epoch: epoch})
				}
			}
			span.Parts, span.GrewAt = parts, epoch // A gateway may know a smaller span that has been lost.
		})
	}
}

// HomeBags returns, in order, the wide bags whose home this is.
func (st *State) HomeBags() (bags []command.Bag) {
	for _, space := range st.WideSpaces() {
		for _, span := range st.WideBags(space) {
			bags = append(bags, command.Bag{Space: space, Signature: span.Signature})
		}
	}
	return bags
}
