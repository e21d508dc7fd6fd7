package scout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/straggler"
)

type idleTaker struct {
	worker Worker
	seat   Seat
	copies int
}

func (*idleTaker) Shards() []uint32 { return nil }
func (*idleTaker) IsIdle() bool     { return true }
func (t *idleTaker) Worker() Worker { return t.worker }

func (t *idleTaker) OfferCopy(*Offer) {
	t.copies++
	t.seat.Leave()
}

func TestAJobThatHasLongWaitedStillPrefersAWorkerThatIsKnownToBeHealthy(t *testing.T) {
	all := New(Gateway{Now: func() time.Duration { return time.Hour }, After: func(time.Duration, func()) {}})
	slow, unproven := &idleTaker{worker: Worker{ID: 1, HasFinished: true}}, &idleTaker{worker: Worker{ID: 2}}
	healthy := &idleTaker{worker: Worker{ID: 3, HasFinished: true}}
	for _, taker := range []*idleTaker{slow, unproven, healthy} {
		all.Join(&taker.seat, 1, "job", taker)
	}
	s := slow.seat.scout
	s.limits, s.slow = straggler.Limits{Late: 1000, Quiet: straggler.Never}, map[uint64]bool{1: true}
	for _, next := range []*idleTaker{healthy, unproven, slow} {
		s.offers = []*Offer{{Job: straggler.Job{Worker: 9}}}
		require.Equal(t, 1, s.offer())
		require.Equal(t, 1, next.copies)
	}
}

func TestAJobThatNoTakerMayCopyHoldsUpNoOther(t *testing.T) {
	all, only := New(Gateway{Now: func() time.Duration { return time.Hour }, After: func(time.Duration, func()) {}}), &idleTaker{}
	all.Join(&only.seat, 1, "job", only)
	s := only.seat.scout
	offers := []*Offer{{Job: straggler.Job{Holder: 1, Spent: 10}, scout: s}, {Job: straggler.Job{Holder: 2, Spent: 20}, scout: s}}
	s.order(offers)
	require.EqualValues(t, 2, offers[0].Holder)
	offers[0].Missed()
	s.order(offers)
	require.EqualValues(t, 1, offers[0].Holder)
}
