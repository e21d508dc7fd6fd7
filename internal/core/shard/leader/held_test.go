package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestALastingClaimIsListedOnceWhileOthersComeAndGoAndLeadersChange(t *testing.T) {
	for seed := range uint64(10) {
		r := newRig(t, seed)
		r.startCampaign(300, 0)
		lasting, clients := map[uint64]bool{}, map[uint64]uint64{}
		claim := func() {
			made := r.claim(1 + r.random.Uint32N(4)).Outcome
			for i := range made.Count {
				clients[made.Secret+i] = r.seq
			}
		}
		for range 30 {
			claim()
			r.now += time.Duration(r.random.IntN(2)) * time.Millisecond
		}
		for secret := range clients {
			lasting[secret] = true
		}
		listed := map[uint64]int{}
		ask := &command.Held{Query: queryOf(anyJob.pattern()), Max: 3}
		for {
			page := r.do(ask)
			for _, job := range page.Shown.Held {
				listed[job.Holding.Secret]++
				require.Equal(t, clients[job.Holding.Secret], job.Client)
			}
			if len(page.Cursor) == 0 {
				break
			}
			require.NoError(t, wire.Decode(page.Cursor, &ask.After))
			some := r.do(&command.Held{Query: ask.Query, Max: 100}).Shown.Held
			ended := some[r.random.IntN(len(some))].Holding.Secret
			require.Equal(t, command.Done, r.do(r.request(settleOne(wire.EndTakeBack, ended))).Outcome.Status)
			delete(lasting, ended)
			claim()
			r.now += time.Millisecond
			if r.random.IntN(3) == 0 {
				r.checkpoint()
				r.restart()
			}
		}
		for secret := range lasting {
			require.Equal(t, 1, listed[secret], "seed %d", seed)
		}
	}
}

func TestAListingOfNoClaimsSaysWhetherThereAreAny(t *testing.T) {
	r := newRig(t, 1)
	r.startCampaign(10, 0)
	hasAny := func(pattern []byte) bool { return len(r.do(&command.Held{Query: queryOf(pattern)}).Cursor) > 0 }
	require.False(t, hasAny(anyJob.pattern()))
	r.claim(1)
	require.True(t, hasAny(anyJob.pattern()))
	require.False(t, hasAny(encode("other", 1)))
}

func TestAClaimsAgeOutlivesACheckpointAndARestart(t *testing.T) {
	r := newRig(t, 1)
	r.startCampaign(1, 1)
	r.now += 5 * time.Second
	r.checkpoint()
	r.restart()
	held := r.do(&command.Held{Query: queryOf(anyJob.pattern()), Max: 1}).Shown.Held
	require.EqualValues(t, 5000, held[0].Holding.AgeMillis)
}
