package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/gateway/take"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func offeredWorkers(r *rig, workers []*worker) (count int) {
	r.endTurn()
	for _, w := range workers {
		count += len(w.replies)
	}
	return count
}

func TestAnUnansweredOfferGoesToEverMoreTakersUntilOneAccepts(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	var workers []*worker
	for id := range uint64(200) {
		workers = append(workers, r.connect(id+1))
		workers[id].send(wire.Request{Op: wire.OpIn, Pattern: encode("job", tuple.Any)})
	}
	reserveOne(r, 5)
	for _, want := range []int{1, 5, 21} {
		require.Equal(t, want, offeredWorkers(r, workers))
		r.pass(take.LeastOfferTimeout)
	}
	require.Equal(t, 85, offeredWorkers(r, workers))
	live := workers[84]
	offer := live.replies[0].Offer
	r.calls = nil
	live.repeat(func(request *wire.Request) { request.Attempt = offer })
	attempt, _ := expectCall[*command.Take](r)
	require.EqualValues(t, 5, attempt.Token)
	r.pass(2 * take.LeastOfferTimeout)
	require.Equal(t, 85, offeredWorkers(r, workers))
}

func TestAReservationThatOnlySilentTakersWantIsGivenUp(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	r.connect(1).send(wire.Request{Op: wire.OpIn, Pattern: encode("job", tuple.Any)})
	reserveOne(r, 5)
	r.pass(take.LeastOfferTimeout)
	decline, _ := expectCall[*command.Decline](r)
	require.EqualValues(t, 5, decline.Token)
}
