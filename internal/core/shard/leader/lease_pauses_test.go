package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestTheTimeInWhichALeaderCannotCommitIsNotTheClaims(t *testing.T) {
	const lasts, step = 10 * time.Second, 200 * time.Millisecond
	outages := map[string]func(*rig){
		"freeze": func(r *rig) { r.now += 2 * lasts },
		"stall": func(r *rig) {
			r.send(r.request(&command.Renew{Claim: 1}))
			for end := r.now + 2*lasts; r.now < end; r.now += step {
				r.links.Tick()
				r.links.Flush()
				r.host.Tick()
				r.host.Flush()
				r.host.EndTurn()
			}
		},
	}
	for name, outage := range outages {
		for _, terms := range []wire.Lease{{Millis: 10_000, Detached: true}, {Millis: 100_000, MaxAgeMillis: 10_000, Detached: true}} {
			t.Run(name, func(t *testing.T) {
				r := newRig(t, 1)
				r.startCampaign(1, 0)
				r.do(r.request(&command.Take{Pattern: anyJob.pattern(), IfNone: command.Probe, Lease: &terms}))
				r.pass(lasts/2, step)
				outage(r)
				r.pass(lasts/4, step)
				require.Empty(t, r.keysOf("job"), "the claim ended early")
				r.pass(lasts/2, step)
				require.Len(t, r.keysOf("job"), 1)
			})
		}
	}
}
