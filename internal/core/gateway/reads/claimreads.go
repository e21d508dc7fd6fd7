package reads

import (
	"math"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// claimReads is the last step of a request that has claimed jobs and has read templates. It takes
// over the slot once the shard has answered, so the claims have committed and are held, and the
// request's own effects are stored. Nothing that happens here can fail the request: a read that is
// slow, refused, open, wide or too large is left to the client. A settle that has only rereads has only this step.
type claimReads struct {
	kernel.Request
	room   *Room
	answer wire.Reply
	// waitedMillis is the answer's WaitedMillis.
	waitedMillis uint32
	// notice is nil unless the reads may take effect before they start.
	notice *Notice
	// values has one item for each claim and template, and then for each reread. pending counts the reads among them that have not ended.
	values  []claimRead
	pending int
	// lone is the memory of values if there is just one.
	lone [1]claimRead
}

// DetachedTimeout bounds the reads of claims that are not held, since their leases are running.
const DetachedTimeout = limits.MinLease / 10

// claimRead is a read, unless it has no lookup. Then it is the same as an earlier one, or is not made.
type claimRead struct {
	Read
	isRepeat bool
	earlier  int
}

// readPlace is a value's index among the reads of a reply, which is known by its number.
type readPlace struct {
	reply uint64
	index int
}

// ReadFor returns the request that makes the reads of claimed jobs, and then sends the reply.
func (rs *Room) ReadFor(claimed *kernel.Request) (*kernel.Request, *wire.Reply) {
	return rs.newClaimReads(claimed, nil)
}

func (rs *Room) newClaimReads(claimed *kernel.Request, notice *Notice) (*kernel.Request, *wire.Reply) {
	o := rs.spare
	if o == nil {
		o = new(claimReads)
	}
	rs.spare, o.room, o.notice = nil, rs, notice
	o.Placement = claimed.Placement
	if waited := claimed.Gateway.Env.Now() - claimed.Began() - NoticeLife; waited > 0 {
		o.waitedMillis = uint32(min(waited.Milliseconds(), math.MaxUint32))
	}
	return kernel.Bind(o, claimed.Request), &o.answer
}

func (o *claimReads) Start() {
	rs := o.room
	var rereads wire.Templates
	if o.answer.Renewed || len(o.Reads) == 0 {
		rereads = o.Rereads
	}
	o.values = o.lone[:]
	if count := len(o.answer.Claims)*len(o.Reads) + len(rereads); count > 1 {
		o.values = make([]claimRead, count)
	}
	rs.replies++
	next, filled := 0, 0
	for jobs := o.answer.Tuples; len(jobs) > 0; _, jobs = tuple.Cut(jobs) {
		for _, template := range o.Reads {
			if filled <= limits.BatchBytes {
				rs.pattern = wire.FillTemplate(rs.pattern[:0], template, jobs)
				filled += len(rs.pattern)
				o.startRead(next, rs.lookups.find(command.Query{Space: o.Space, Pattern: rs.pattern}, &o.Placement))
			}
			next++
		}
	}
	for _, pattern := range rereads {
		if filled += len(pattern); filled <= limits.BatchBytes {
			o.startRead(next, rs.lookups.find(command.Query{Space: o.Space, Pattern: pattern}, &o.Placement))
		}
		next++
	}
	if o.pending == 0 {
		o.sendReply()
		*o, rs.spare = claimReads{}, o
	} else if o.LeaseTerms().Detached {
		o.Later(DetachedTimeout, o.sendReply)
	}
}

func (o *claimReads) startRead(index int, l *lookup) {
	rs, value := o.room, &o.values[index]
	if l == nil {
		return
	}
	if l.firstUse.reply == rs.replies {
		value.isRepeat, value.earlier = true, l.firstUse.index
		return
	}
	l.firstUse = readPlace{rs.replies, index}
	value.Read = Read{reader: o, lookup: l, optional: true, takesDigest: o.Digests}
	if ended := rs.startSince(o.notice.earliestTurn(l.shard, rs.turn), &value.Read); !ended {
		o.pending++
	}
}

func (o *claimReads) Heard(*Read) {
	o.pending--
	if o.pending == 0 {
		o.sendReply()
	}
}

// OnCancel gives the client its claims at once.
func (o *claimReads) OnCancel() { o.sendReply() }

func (o *claimReads) Leave() {
	for i := range o.values {
		o.values[i].Leave()
	}
}

func (o *claimReads) sendReply() {
	room, size := limits.ReadBytes+limits.ClaimReadBytes*(len(o.values)/max(len(o.Reads), 1)), 0
	for i := range o.values {
		size += len(o.values[i].Match()) + 3
	}
	encoded := make([]byte, 0, min(size, room))
	for i := range o.values {
		switch value := &o.values[i]; {
		case value.isRepeat:
			encoded = wire.AppendSameRead(encoded, value.earlier)
		case value.outcome == nil || value.outcome.Status == command.Refused || value.outcome.Status == command.Wide:
			encoded = wire.AppendNotRead(encoded)
		case o.Digests && value.outcome.goesAsDigest():
			encoded = wire.AppendDigest(encoded, value.outcome.digest())
		case len(value.Match()) > room:
			encoded = wire.AppendNotRead(encoded)
		case value.outcome.Status == command.None:
			encoded = wire.AppendNoMatch(encoded)
		default:
			encoded, room = append(encoded, value.Match()...), room-len(value.Match())
		}
	}
	o.answer.Reads, o.answer.WaitedMillis = encoded, o.waitedMillis
	o.Notify(&o.answer)
	o.End()
}
