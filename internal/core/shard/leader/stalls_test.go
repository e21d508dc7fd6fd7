package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestATakerThatHasWaitedForDaysMayBeAwayWhileItsShardForgets(t *testing.T) {
	r := newRig(t, 1)
	take := copyOf(r.request(takeJob()))
	requestsOf(take)[0].Space = space
	waiting := r.links.Call(0, take, nil)
	r.pass(time.Minute, time.Second)
	r.do(r.request(outOf(item{"other", 1, 1})))
	r.pass(limits.RecordAge-time.Hour, 2*time.Second)
	r.links.Withdraw(waiting, nil)
	r.pass(2*time.Hour, time.Minute)
	r.do(r.request(outOf(jobNumber(1))))
	require.Equal(t, []item{jobNumber(1)}, itemsOf(r.do(take)))
}

func TestAFinishIsRememberedForAsLongAsItWaits(t *testing.T) {
	r := newRig(t, 1)
	claims := r.startCampaign(1, 1)
	r.far.down = true
	finish := pack(nil, r.batch(0, finishOf(claims[0], 0)))
	r.do(finish)
	r.pass(limits.RecordAge+time.Hour, time.Minute)
	retry := r.do(finish)
	r.far.down = false
	r.pass(time.Second, time.Second/10)
	require.Equal(t, command.Outcome{Status: command.Done}, retry.Outcome)
	require.Equal(t, farResults(0), r.far.items)

	r.pass(3*limits.CrowdedRecordAge, time.Minute)
	require.Equal(t, command.Refused, r.do(finish).Outcome.Status, "the shard forgets again")
}

func TestRetriesThatComeTogetherGetAnAnswerOfBoundedSize(t *testing.T) {
	const count, size = 12, limits.TupleBytes * 3 / 4
	r := newRig(t, 1)
	claims, blobs := r.startCampaign(count, count), encode("blob", tuple.Bytes)
	var finishes []settlement
	for i, claim := range claims {
		r.do(r.request(outOfOne("blob", make([]byte, size))))
		finishes = append(finishes, r.lone(endOf(wire.EndFinish, claim)))
		require.EqualValues(t, 1, r.do(pack(blobs, finishes[i])).Outcome.Count)
	}
	answer := r.do(pack(blobs, finishes...))
	require.Less(t, answer.Msgsize(), count*size/2)
	for i, finish := range finishes {
		outcome := answer.OutcomeOf(i)
		if outcome.Status == command.Undecided {
			outcome = &r.do(pack(blobs, finish)).Outcome
		}
		require.EqualValues(t, 1, outcome.Count)
	}
}

func TestAStalledOutboxIsBoundedAndCostsNoClaim(t *testing.T) {
	const count = 50
	r := newRig(t, 1)
	r.host.MemoryBytes = 32 << 10
	r.raiseVersion()
	claims := r.startCampaign(count, count)
	r.far.down = true
	var finishes []*command.Settle
	var answers []*command.Answer
	for n, claim := range claims {
		finishes = append(finishes, pack(nil, r.batch(0, finishOf(claim, int64(n)))))
		answers = append(answers, r.do(finishes[n]))
		r.pass(time.Second/10, time.Second/10)
	}
	r.pass(10*limits.DefaultLease, time.Second/10)
	r.far.down = false
	r.pass(time.Second, time.Second/10)
	require.Less(t, len(r.far.items), count*len(farResults(0))*2/3, "the later finishes were not logged")

	for n, answer := range answers {
		if answer.Outcome.Status == command.Undecided {
			answer = r.do(finishes[n])
		}
		require.Equal(t, command.Outcome{Status: command.Done}, answer.Outcome)
	}
	require.Len(t, r.far.items, count*len(farResults(0)))
}

func TestWithdrawnCopiesOfAWaitingFinishAreFreed(t *testing.T) {
	r := newRig(t, 1)
	r.raiseVersion()
	claims := r.startCampaign(1, 1)
	r.far.down = true
	finish := pack(nil, r.batch(0, finishOf(claims[0], 0)))
	finish.Requests[0].Space = space
	for range 3 {
		call := r.links.Call(0, copyOf(finish), nil)
		r.pass(2*time.Second, time.Second/10)
		require.Greater(t, r.links.StalledBytes(), 1000, "a request holds more than its results")
		r.links.Withdraw(call, nil)
		r.pass(time.Second, time.Second/10)
		require.False(t, call.Waiting())
		require.Zero(t, r.links.StuckBytes())
	}
	retry := r.do(finish)
	require.NotEqual(t, command.Done, retry.Outcome.Status)
	r.far.down = false
	r.pass(time.Second, time.Second/10)
	require.Equal(t, command.Outcome{Status: command.Done}, retry.Outcome)
	require.Equal(t, farResults(0), r.far.items)
}
