package kernel

import (
	"github.com/shardline/shardline/internal/core/gateway/memory"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Reads, takes and updates may stay for any time, so a gateway counts what they hold, here and at the
// leaders. Once they fill their share of memory, it turns new ones away, but only those of clients that
// have much outstanding. What a connection may always have is covered by the limit of connections.
//
// A take or an update may be the retry of one that has won. So a directed one is refused by its shard's
// log unless it is a first copy, and an open one only where a cancel would end it too.

// A waiting request holds about this many copies of its pattern, and of its other bytes.
const PatternCopies, otherCopies = 8, 3

// ErrCrowded refuses a request that there is no memory for.
var ErrCrowded = errcode.New(errcode.Overloaded,
	"waiting requests fill their share of a node's memory; try again later, wait on fewer patterns, or raise --memory")

// heldBytes is what a request counts for while it runs. It is 0 for one that waits for no match and makes no search.
func (r *Request) heldBytes() int {
	if r.Route == nil || r.Op == wire.OpFinish || r.Op == wire.OpSettle || r.Op == wire.OpUndo || r.Op == wire.OpAcknowledge {
		return 0
	}
	if r.Op == wire.OpUpdate && len(r.Updates[0].Initial) > 0 {
		return 0
	}
	size := len(r.Cursor) + len(r.Tuples) + len(r.Body) + len(r.Error)
	for i := range r.Updates {
		size += r.Updates[i].Size()
	}
	for _, templates := range [...]wire.Templates{r.Reads, r.After} {
		for _, template := range templates {
			size += len(template)
		}
	}
	return memory.RequestBytes + PatternCopies*len(r.Text) + otherCopies*size + 4*r.Span.Len()
}

// admit charges a request and starts it, or refuses it. One that comes cancelled waits for no match, and cannot be refused.
// So it counts in the backlog, which holds up its own client, and not here, where others would be refused for it.
func (c *Client) admit(r *Request) {
	if !r.Cancel {
		c.charge(r)
	}
	if r.charge > 0 {
		r.Unwelcome = r.lackOfRoom()
	}
	switch {
	case r.Unwelcome == nil:
		r.operation.Start()
	case !r.Op.Writes(), r.isFirstCopy && r.isClosable():
		r.Fail(r.Unwelcome)
	case r.Op == wire.OpUpdate && r.Client.resends && r.Gateway.Links.IsStuck(r.Span.Home()):
		r.StandBy(r.Span.Home(), &command.Standby{})
	case r.isClosable():
		r.refuseByLog()
	default: // An open take gives up where it would otherwise wait.
		r.operation.Start()
	}
}

func (c *Client) charge(r *Request) {
	r.charge = r.heldBytes()
	c.addCharge(r.charge)
}

func (c *Client) addCharge(bytes int) {
	g := c.gateway
	if c.isHeavy() {
		g.heavyClients--
	}
	c.charged, g.requests.Used = c.charged+bytes, g.requests.Used+bytes
	if c.isHeavy() {
		g.heavyClients++
	}
}

// isHeavy reports whether the client has more than the limit of connections allows for.
func (c *Client) isHeavy() bool { return c.charged > limits.ClientMemoryBytes }

// refund undoes charge.
func (r *Request) refund() {
	r.Client.addCharge(-r.charge)
	r.charge = 0
	r.weigh(0)
}

// lackOfRoom returns why a request that has just been charged cannot stay, or nil.
func (r *Request) lackOfRoom() error {
	g := r.Gateway
	switch {
	case !r.Client.isHeavy():
		return nil
	case g.requests.Used-r.charge >= g.requests.Limit && !r.Client.isWithinItsPart():
		// In an overload the share is full of new takes, which must not cost the jobs that have begun their reads.
		isLikelyBrief := r.IsProbe() || r.Op == wire.OpRd && g.Links.HeldCalls() > 0
		if isBrief := isLikelyBrief && r.Span.IsDirected() && r.charge <= 2*memory.RequestBytes && g.requests.Used <= 2*g.requests.Limit; !isBrief {
			return ErrCrowded
		}
	case g.Places.IsQueueFull() && !r.IsNarrow() && (r.Op == wire.OpIn || r.Op == wire.OpRd) && !g.rooms.IsAwaited(r.QueryKey()):
		return ErrCrowded
	}
	return nil
}

// isWithinItsPart reports whether the client has at most an equal part of the share that others have filled.
// Only heavy clients count, or thousands of idle ones would leave no part to anyone. Such parts stop at four times the share.
func (c *Client) isWithinItsPart() bool {
	g := c.gateway
	return c.charged*g.heavyClients <= g.requests.Limit && g.requests.Used <= 4*g.requests.Limit
}

// IsClosable reports whether one Close on the request's shard decides it.
func (r *Request) isClosable() bool {
	o, ok := r.operation.(HomeWrite)
	return ok && o.IsClosable()
}

// loggedRefusal stands in for a directed take or update that there is no room for. It keeps none of the request's frame.
type loggedRefusal struct {
	Request
	shard uint32
	// digests are those that a named request may have been recorded with.
	digests []uint64
}

func (r *Request) refuseByLog() {
	o := &loggedRefusal{shard: r.Span.Home(), digests: r.KnownDigests()}
	r.HandOver(Bind(o, &wire.Request{Op: r.Op, Slot: r.Slot, Seq: r.Seq, Stamp: r.Stamp, Space: r.Space, Name: r.Name, Lease: r.Lease}))
}

func (o *loggedRefusal) Start() {
	o.digest, o.digests = o.digests[0], o.digests[1:]
	o.CallWrite(o.shard, &command.Close{Request: o.Identity(), Ending: command.Refused}, func(a *command.Answer) {
		switch code := errcode.Code(a.Outcome.Code); {
		case code == errcode.IDMismatch && len(o.digests) > 0:
			o.Start()
		case a.Outcome.Status == command.Wide:
			o.Fail(errcode.New(errcode.OutcomeUnknown, "the node had no room to look up this request's earlier attempts; repeat it with the same ID"))
		case code == errcode.Overloaded, a.Outcome.Status == command.Cancelled && !o.Cancel:
			o.Fail(ErrCrowded)
		default:
			if o.Op == wire.OpIn || o.Op == wire.OpInp || o.Op == wire.OpUpdate {
				o.NoteHaul(o.shard, &a.Outcome)
			}
			o.Conclude(o.shard, &a.Outcome)
		}
	})
}
