package kernel

import (
	"strings"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A shard that has dropped a space refuses a write whether or not an earlier copy ran. But after "no_space", callers
// repeat the write in the new space. So if there may have been such a copy, the shards are asked for its record.

// CallWrite is call for a request's own command. It passes "no_space" on only if no copy from this node has run.
func (r *Request) CallWrite(shard uint32, c command.Command, handler link.Handler) {
	if !r.Op.OutlastsItsSpace() {
		r.Call(shard, c, handler)
		return
	}
	var call *link.Call
	r.Call(shard, c, func(a *command.Answer) {
		switch {
		case a.Outcome.Code != string(errcode.NoSpace) || !call.Repeated() && !r.Cancel:
			handler(a)
		case r.LeavesTrace() && (r.Name == "" || !r.Cancel): // What a cancel ends may be of any age.
			r.Call(shard, &command.Inquire{Request: r.Identity()}, func(a *command.Answer) {
				if a.Outcome.Status == command.None {
					a.Outcome = command.SpaceDropped()
				}
				handler(a)
			})
		default:
			a.Outcome = command.Refuse(wire.ErrDroppedMeanwhile)
			handler(a)
		}
	})
	call = r.calls[len(r.calls)-1]
}

// inquiry is a client's question about a write that it has sent on several connections. It succeeds if no copy has run.
// The space's keys are gone, so every shard is asked.
type inquiry struct{ ReadOnly }

// newInquiry keeps none of the write's frame, since it may wait for its turn.
func newInquiry(r *wire.Request) *Request {
	return Bind(new(inquiry), &wire.Request{
		Op: r.Op, Slot: r.Slot, Seq: r.Seq, Stamp: r.Stamp, Space: r.Space, Name: strings.Clone(r.Name), Attempt: r.Attempt, Check: true, Cancel: r.Cancel,
	})
}

func (o *inquiry) Start() {
	if o.Cancel || !o.LeavesTrace() {
		o.Fail(wire.ErrDroppedMeanwhile)
		return
	}
	o.InTurn(Search, o.askShards)
}

func (o *inquiry) askShards() {
	unanswered := o.Gateway.Cluster.View().Shards
	for shard := range unanswered {
		o.Call(shard, &command.Inquire{Request: o.Identity()}, func(a *command.Answer) {
			if unanswered--; a.Outcome.Status != command.None {
				o.Fail(wire.ErrDroppedMeanwhile)
			} else if unanswered == 0 {
				o.Reply(&wire.Reply{})
			}
		})
	}
}
