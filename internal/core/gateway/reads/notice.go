package reads

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A finish claims the next job when it commits, but is answered only when its effects have reached other
// shards. The next job's reads need not wait for that, unless they are on one of those shards. So the leader
// sends a notice when the command has committed, and the gateway checks the versions of the bags that will be
// read while the effects are on their way. The answer then usually finds the copies confirmed.
//
// A command without such effects has its notice when it is proposed (leader/match/notices.go), so the check runs
// beside the commit. That notice does not cover the command's own shard, which it has yet to change.

// NoticeLife bounds how much older than its reply a read can be, if the effects are slow to arrive.
const NoticeLife = 100 * time.Millisecond

// Notice is when a gateway heard that a Settle's claims had taken effect.
type Notice struct {
	room    *Room
	turn    uint64
	heardAt time.Duration
	// shard is the Settle's, and messages are the effects that had yet to arrive elsewhere.
	shard    uint32
	messages []command.Message
}

// NoticeFor returns the notice that a shard may send of a Settle with these messages.
func (rs *Room) NoticeFor(shard uint32, messages []command.Message) Notice {
	return Notice{room: rs, shard: shard, messages: messages}
}

// ReaderAfter returns what makes the reads of the jobs in the Settle's answer. It uses the notice only if that is recent.
func (n *Notice) ReaderAfter(a *command.Answer) kernel.ClaimReader {
	if !a.Noticed || n.room.gateway.Env.Now()-n.heardAt > NoticeLife {
		return n.room
	}
	return n
}

// ReadFor is that of the room, for reads that may have taken effect since the notice.
func (n *Notice) ReadFor(claimed *kernel.Request) (*kernel.Request, *wire.Reply) {
	return n.room.newClaimReads(claimed, n)
}

// Hear takes the notice of a command for r, whose templates are likely to be those of its other requests too.
func (n *Notice) Hear(r *kernel.Request) {
	rs := n.room
	n.turn, n.heardAt = rs.turn, r.Gateway.Env.Now()
	for _, template := range r.Reads {
		// With the claim's pattern for the job, a template covers all that it can be filled in to.
		rs.pattern = wire.FillTemplate(rs.pattern[:0], template, r.Pattern)
		if l := rs.lookups.find(command.Query{Space: r.Space, Pattern: rs.pattern}, &r.Placement); l != nil && l.bag != nil {
			rs.checkSoon(l.bag)
		}
	}
}

// earliestTurn returns the turn after which a claim's read on a shard may take effect. n may be nil.
func (n *Notice) earliestTurn(shard uint32, current uint64) uint64 {
	if n == nil || !n.covers(shard) {
		return current
	}
	return n.turn
}

// covers reports whether the Settle had done all that it does on a shard by the time of the notice.
func (n *Notice) covers(shard uint32) bool {
	if len(n.messages) == 0 {
		return shard != n.shard
	}
	return !slices.ContainsFunc(n.messages, func(l command.Message) bool { return l.Shard == shard })
}
