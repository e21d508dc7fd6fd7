package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestArrivalsWaitsForTheBatchesOfEarlierMoves(t *testing.T) {
	r := newRig(t, 1)
	r.startCampaign(50, 0)
	r.far.down = true
	to := &command.Move{Space: 9, Shards: 2, Keys: []command.SpaceKey{{Name: "job", Field: 1}}}
	r.do(r.request(&command.Take{Pattern: anyJob.pattern(), Max: 100, IfNone: command.Probe, Move: to}))
	r.checkpoint()
	r.restart()
	require.Equal(t, command.Done, r.do(&command.Arrivals{Space: 8}).Outcome.Status)
	arrivals := r.do(&command.Arrivals{Space: 9})
	r.pass(time.Second, env.TickInterval)
	require.Equal(t, command.Undecided, arrivals.Outcome.Status)
	r.far.down = false
	r.pass(time.Second, env.TickInterval)
	require.Equal(t, command.Done, arrivals.Outcome.Status)
}

func TestTheRetryOfAMoveThatAFullTargetRefusedLearnsWhy(t *testing.T) {
	r := newRig(t, 1)
	r.do(r.request(outOf(item{"a", 1, 0})))
	retry := r.request(moveTo(1, anyItem, 1))
	require.EqualValues(t, errcode.DiskFull, r.do(&command.Close{Request: *command.RequestOf(retry), Ending: command.TargetFull}).Outcome.Code)
	r.restart()
	require.EqualValues(t, errcode.DiskFull, r.do(retry).Outcome.Code)
}

func TestARequeuePutsBackEachParkedJobOnceWhileOthersAreParkedAgain(t *testing.T) {
	for seed := range uint64(8) {
		r := newRig(t, seed)
		var jobs, requeued []item
		for serial := range int64(60) {
			jobs = append(jobs, item{steeredTags[serial%3], serial % 4, serial}.with(uint8(serial%2)))
		}
		pattern := [][]byte{anyItem, encode(tuple.String, tuple.Where(tuple.Int).Ge(0), tuple.Int)}[seed%2]
		parkAll := func() (parked []item) {
			for {
				claimed := r.do(r.request(&command.Take{Pattern: anyItem, Max: 1, IfNone: command.Probe, Lease: &wire.Lease{Tries: 1}}))
				if claimed.Outcome.Count == 0 {
					return parked
				}
				parked = append(parked, itemsOf(claimed)...)
				r.do(r.request(settleOne(wire.EndFail, claimed.Outcome.Secret)))
			}
		}
		r.do(r.request(outOf(jobs...)))
		parkAll()
		var cursor []byte
		for total, isFirst := 0, true; isFirst || len(cursor) > 0; isFirst = false {
			request := r.request(&command.Requeue{Pattern: pattern, Cursor: cursor, Max: 7})
			answer := r.do(request)
			if r.random.IntN(2) == 0 { // the answer is lost
				r.restart()
				answer = r.do(request)
			}
			total, cursor = total+int(answer.Outcome.Count), answer.Cursor
			requeued = append(requeued, parkAll()...)
			require.Len(t, requeued, total)
			require.LessOrEqual(t, total, 2*len(jobs))
		}
		require.Subset(t, requeued, jobs)
	}
}

func TestAMoveWithinItsSpaceIsNotCutShortByItsSearch(t *testing.T) {
	r := newRig(t, 1)
	r.raiseVersion()
	const count = 20_000
	var tuples []byte
	for key := range count {
		tuples = append(tuples, encode("a", key, key%2)...)
	}
	r.do(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{{Count: count, Tuples: tuples}}}}))
	answer := r.do(r.request(&command.Take{
		Pattern: encode("a", tuple.Int, tuple.Where(tuple.Int).Gt(0)), Area: wire.Waiting.Except(3), Max: count, IfNone: command.Probe,
		Move: &command.Move{Space: space, Shards: 2, Priority: new(uint8(3))},
	}))
	r.pass(5*env.TickInterval, env.TickInterval)
	require.EqualValues(t, count/2, answer.Outcome.Count)
}
