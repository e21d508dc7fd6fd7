package leader_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Before version 5, a checkpoint does not hold the time that claims have used. So a leader that has started from one
// cannot know what the other replicas would go on from.
func TestASignOfLifeToARestartedLeaderCountsWithTheNext(t *testing.T) {
	const lease, step = 100 * time.Second, 200 * time.Millisecond
	for name, c := range map[string]struct {
		detached bool
		lasts    time.Duration
		sign     func(r *rig, claim uint64) command.Command
	}{
		"renewal": {true, lease, func(r *rig, claim uint64) command.Command { return r.request(&command.Renew{Claim: claim}) }},
		"return": {false, limits.LostGatewayLeases * lease, func(r *rig, claim uint64) command.Command {
			return (&gatewayRig{rig: r, connection: 2}).report(command.ConnectionOpen, command.ClaimListed, claim)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			r.startCampaign(1, 0)
			terms := &wire.Lease{Millis: uint64(lease.Milliseconds()), Detached: c.detached}
			claim := r.do(r.request(&command.Take{Pattern: anyJob.pattern(), IfNone: command.Probe, Lease: terms})).Outcome.Secret
			r.pass(c.lasts*9/10, step)
			earlier := r.log
			r.checkpoint()
			r.restart()
			require.Equal(t, command.Done, r.do(c.sign(r, claim)).Outcome.Status)

			next := newRig(t, 2)
			next.now, next.log = r.now, slices.Concat(earlier, r.log)
			next.applied = len(next.log)
			next.restart()
			next.pass(c.lasts-2*step, step)
			require.Empty(t, next.keysOf("job"), "the claim ended early")
			next.pass(lease/10, step)
			require.Len(t, next.keysOf("job"), 1)
		})
	}
}

// A new replica starts from a checkpoint too.
func TestALeaderGoesOnFromTheTimeThatItsCheckpointHas(t *testing.T) {
	const span, step = 100 * time.Second, 200 * time.Millisecond
	millis := uint64(span.Milliseconds())
	for name, terms := range map[string]wire.Lease{
		"lease":       {Millis: millis, Detached: true},
		"maximum age": {Millis: 10 * millis, MaxAgeMillis: millis, Detached: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			r.startCampaign(2, 0)
			for range 2 {
				r.do(r.request(&command.Take{Pattern: anyJob.pattern(), IfNone: command.Probe, Lease: &terms}))
				r.pass(span*4/10, step)
				r.checkpoint()
				r.restart()
			}
			for back := range 2 {
				r.pass(span*2/10-2*step, step)
				require.Len(t, r.keysOf("job"), back, "a claim ended early")
				r.pass(span*2/10, step)
				require.Len(t, r.keysOf("job"), back+1)
			}
		})
	}
}

func TestARenewalTellsHowMuchOfTheAgeIsLeft(t *testing.T) {
	const maxAge, step = 100 * time.Second, 200 * time.Millisecond
	for name, isLogged := range map[string]bool{"confirmed": false, "logged": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			r.startCampaign(1, 0)
			terms := wire.Lease{Millis: uint64(10 * maxAge.Milliseconds()), MaxAgeMillis: uint64(maxAge.Milliseconds()), Detached: true}
			claim := r.do(r.request(&command.Take{Pattern: anyJob.pattern(), IfNone: command.Probe, Lease: &terms})).Outcome.Secret
			left := func() uint64 { return r.do(r.request(&command.Renew{Claim: claim, Alone: isLogged})).Outcome.Count }
			r.pass(40*time.Second, step)
			require.InDelta(t, 60_000, left(), 1000)
			r.now += maxAge
			require.InDelta(t, 60_000, left(), 1000, "a pause of the leader has aged the claim")
		})
	}
}
