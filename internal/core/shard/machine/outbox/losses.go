package outbox

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
)

// An operator who accepts a loss takes a shard back in time, while other shards remember the numbers of its
// messages, and gateways the versions of its bags. So the next leader logs Renumber, and from there on its term is
// added to both. That term comes from a clock of microseconds, which runs faster than either count.
//
// An outbox's positions stay as they are. The messages that it already has keep their numbers, since they may have arrived.

// Renumber adds a term to the numbers of all later messages.
func (st *State) Renumber(c *command.Renumber) {
	loss := LossRecord{Term: c.Term}
	for _, shard := range st.Destinations() {
		_, posted := st.Positions(shard)
		loss.Posted = append(loss.Posted, base.ShardCounter{Shard: shard, Value: posted})
	}
	st.losses = append(slices.Clip(st.losses), loss)
}

// LastLoss returns the term of the last Renumber, or zero.
func (st *State) LastLoss() uint64 {
	if n := len(st.losses); n > 0 {
		return st.losses[n-1].Term
	}
	return 0
}

func (l *LossRecord) posted(shard uint32) uint64 {
	if i := slices.IndexFunc(l.Posted, func(c base.ShardCounter) bool { return c.Shard == shard }); i >= 0 {
		return l.Posted[i].Value
	}
	return 0
}

// Delivery returns the messages for a shard after a position, up to about maxBytes or a gap in their numbers.
func (st *State) Delivery(shard uint32, after uint64, maxBytes int) *command.Deliver {
	first, most := st.NextNumber(shard, after)
	messages := st.Messages(shard, after, maxBytes)
	return &command.Deliver{From: st.ShardID, First: first, Messages: messages[:min(uint64(len(messages)), most)]}
}

// NextNumber returns that of the message after a position, and how many from there on have no gap.
func (st *State) NextNumber(shard uint32, after uint64) (number, gapless uint64) {
	number = after + 1
	for _, loss := range st.losses {
		if posted := loss.posted(shard); after < posted {
			return number, posted - after
		}
		number = after + 1 + loss.Term
	}
	return number, math.MaxUint64
}

// PositionOf returns that of the last message for a shard whose number is no higher than this.
func (st *State) PositionOf(shard uint32, number uint64) uint64 {
	position := number
	for _, loss := range st.losses {
		if posted := loss.posted(shard); number < posted+loss.Term {
			return min(position, posted)
		}
		position = number - loss.Term
	}
	return position
}
