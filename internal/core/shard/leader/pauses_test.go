package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// standByWithManyClaims has all but one of many short claims wait for a shard that is down.
func (r *rig) standByWithManyClaims() {
	secrets := r.claimMany(wire.Lease{Millis: uint64(limits.MinLease.Milliseconds()), Detached: true})
	r.far.down = true
	r.do(pack(nil, r.batch(0, finishOf(secrets[0], 0))))
	r.do(&command.Standby{Claims: secrets[2:], Shards: []uint32{farShard}})
}

// check has the leader check its leases, with no turn for what that leaves over.
func (r *rig) check() {
	r.now += 200 * time.Millisecond
	r.links.Tick()
	r.host.Tick()
}

func TestTheClaimsOfWaitingFinishesArePausedALittleInEachTurn(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.standByWithManyClaims()
	r.check()
	for timers, busy := 0, true; busy; busy = r.turn() {
		require.Less(t, r.host.Timers()-timers, manyClaims/10)
		timers = r.host.Timers()
	}
	require.GreaterOrEqual(t, r.host.Timers(), manyClaims-2, "all were reached before the next check")
}

func TestPausesThatFallBehindCostNoClaimAndKeepNoOther(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.standByWithManyClaims()
	for range 60 {
		for range 3 {
			r.check()
		}
		r.turn()
	}
	require.EqualValues(t, 1, r.host.Stats.Expired, "only the claim that waits for nothing has run out")

	r.settle()
	r.far.down = false
	r.pass(limits.MinLease*4/5, time.Second/10)
	require.EqualValues(t, 1, r.host.Stats.Expired, "each has a whole lease after the wait")
	r.pass(limits.MinLease, time.Second/10)
	require.EqualValues(t, manyClaims-1, r.host.Stats.Expired)
}
