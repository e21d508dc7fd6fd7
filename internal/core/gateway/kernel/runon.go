package kernel

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A named request may be tried again and again, each time at another gateway and with the same time-out, as over HTTP.
// If a time-out ended it, then one that needs longer than a try would never end. So one that waits for no match runs on
// and logs its outcome, which a later try finds. To the shards, that is only a cancel that arrives late.

// RunOnFor is the longest that such a request outlasts its cancel. One whose batch is on its way to another space gets
// shipOnFor more, since giving that up would undo the work for all the tries that wait for it.
const RunOnFor, shipOnFor = 5 * time.Second, 25 * time.Second

// runOnPoll is how often it looks whether one of its shards is silent, which takes a second to show.
const runOnPoll = 100 * time.Millisecond

// Runner is an operation that wants to know when it begins to run on.
type Runner interface{ OnRunOn() }

// RunsOn reports whether the request has outlasted its cancel.
func (r *Request) RunsOn() bool { return r.runsOn }

// hasTimeLeft is for a request that runs on until then.
func (r *Request) hasTimeLeft(latest time.Duration) bool {
	if slices.ContainsFunc(r.calls, (*link.Call).IsShipping) {
		latest += shipOnFor
	}
	return r.Gateway.Env.Now() < latest
}

// mayRunOn reports whether the request is on its way to an outcome that is recorded under its name.
func (r *Request) mayRunOn() bool {
	_, isRead := r.operation.(reader)
	return r.Name != "" && r.needsNoMatch() && !isRead && !r.Cancel &&
		!r.waitsFor(r.Gateway.Links.IsStuck) && !slices.ContainsFunc(r.calls, r.Gateway.Links.AwaitsSilentShard)
}

// needsNoMatch reports whether the request ends by itself if there is none.
func (r *Request) needsNoMatch() bool {
	return r.IsProbe() || r.Op == wire.OpUpdate && len(r.Updates) == 1 && len(r.Updates[0].Initial) > 0
}

// cancelWhenHeldUp cancels a request once it may no longer run on, or at the latest at that time.
func (c *Client) cancelWhenHeldUp(slot uint32, seq uint64, latest time.Duration) {
	if !c.IsOpen() {
		return
	}
	switch r := c.running[slot]; {
	case r == nil || r.Seq != seq:
	case r.mayRunOn() && r.hasTimeLeft(latest):
		isNews := !r.runsOn
		r.runsOn = true
		if o, ok := r.operation.(Runner); ok && isNews {
			o.OnRunOn()
		}
		c.gateway.Later(runOnPoll, func() { c.cancelWhenHeldUp(slot, seq, latest) })
	default:
		r.repeat(&wire.Request{Cancel: true})
	}
}
