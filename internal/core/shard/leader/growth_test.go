package leader_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func outOfOne(values ...any) command.Command {
	return &command.Out{Parcel: command.Parcel{Runs: []command.Run{{Count: 1, Tuples: encode(values...)}}}}
}

// The ledger is one record, which every checkpoint rewrites and one message must carry.
func TestJobsWithBagsOfTheirOwnKeepTheLedgerSmall(t *testing.T) {
	const jobs = 4000
	r := newRig(t, 1)
	claim := &command.Take{Pattern: encode(tuple.String, tuple.Int), Lease: &wire.Lease{Tries: 1}}
	for i := range jobs {
		r.do(r.request(outOfOne(strings.Repeat("C", 600+i), i)))
		ending := []wire.Ending{wire.EndFinish, wire.EndFail}[i%2]
		r.do(r.request(settleOne(ending, r.do(r.request(claim)).Outcome.Secret)))
	}
	r.checkpoint()
	ledger, _ := r.shard.Get(0, "L")
	require.NotEmpty(t, ledger)
	require.Less(t, len(ledger), 16<<10)

	r.restart()
	parked := &command.Take{Area: wire.Parked, Pattern: claim.Pattern}
	for range jobs / 2 {
		require.Equal(t, []wire.Note{{Failures: 1, Error: "failed"}}, r.do(r.request(parked)).Outcome.Notes)
	}
}

// crowd returns the last of enough large takes to crowd the shard.
func (r *rig) crowd() (take command.Command) {
	const size = limits.TupleBytes / 2
	r.raiseVersion()
	for range limits.CrowdedRecordBytes/size + 1 {
		r.do(r.request(outOfOne("blob", make([]byte, size))))
		take = r.request(&command.Take{Pattern: encode("blob", tuple.Bytes)})
		r.do(take)
	}
	return take
}

func TestACrowdedShardRemembersATakeForADayOnDisk(t *testing.T) {
	r := newRig(t, 1)
	r.do(r.request(outOfOne("precious", 1)))
	take := r.request(&command.Take{Pattern: encode("precious", tuple.Int)})
	r.do(take)
	r.crowd()
	r.pass(3*limits.CrowdedRecordAge, time.Second)
	require.Less(t, r.host.RecordBytes(), limits.TupleBytes/2)
	r.pass(limits.RecordAge-time.Hour, time.Minute)
	require.EqualValues(t, 1, r.do(take).Outcome.Count)
	r.pass(2*time.Hour, time.Minute)
	require.EqualValues(t, errcode.OutcomeUnknown, r.do(take).Outcome.Code)
}

func TestTheDaysForWhichAClusterWasDownDoNotCount(t *testing.T) {
	r := newRig(t, 1)
	r.do(r.request(outOfOne("precious", 1)))
	take := r.request(&command.Take{Pattern: encode("precious", tuple.Int)})
	r.do(take)
	r.now += 3 * limits.RecordAge
	r.restart()
	r.pass(limits.RecordAge-time.Hour, time.Minute)
	require.EqualValues(t, 1, r.do(take).Outcome.Count)
	r.pass(2*time.Hour, time.Minute)
	require.EqualValues(t, errcode.OutcomeUnknown, r.do(take).Outcome.Code)
}

func TestAFullDiskDoesNotMakeACrowdedShardForgetATake(t *testing.T) {
	r := newRig(t, 1)
	take := r.crowd()
	r.diskFull = true
	r.pass(4*limits.CrowdedRecordAge, time.Second)
	require.EqualValues(t, 1, r.do(take).Outcome.Count)
}

func TestAnAcknowledgedTakeKeepsNoTuplesAndNeverRunsAgain(t *testing.T) {
	r := newRig(t, 1)
	for range 2 {
		r.do(r.request(outOfOne("blob", make([]byte, 100_000))))
	}
	take := &command.Take{Request: command.Request{Name: "n", Digest: 5}, Pattern: encode("blob", tuple.Bytes)}
	acknowledge := &command.Acknowledge{Request: command.Request{Name: "n", Digest: 6}}
	r.do(r.request(take))
	require.EqualValues(t, errcode.IDMismatch, r.do(acknowledge).Outcome.Code)
	require.EqualValues(t, 1, r.do(r.request(take)).Outcome.Count)

	acknowledge.Digest = take.Digest
	for range 2 {
		require.Equal(t, command.Done, r.do(acknowledge).Outcome.Status)
		r.checkpoint()
		r.restart()
		require.EqualValues(t, errcode.OutcomeUnknown, r.do(r.request(take)).Outcome.Code)
	}
	require.EqualValues(t, 1, r.count(take.Pattern))
	r.shard.Records(space, "", func(_ string, value []byte) { require.Less(t, len(value), 100) })
}

func TestALeaderThatMayHaveMissedAnAcknowledgementRepeatsNoTuples(t *testing.T) {
	r := newRig(t, 1)
	r.do(r.request(outOfOne("blob", []byte("x"))))
	take := &command.Take{Request: command.Request{Name: "n", Digest: 5}, Pattern: encode("blob", tuple.Bytes)}
	require.EqualValues(t, 1, r.do(r.request(take)).Outcome.Count)

	r.outvoted = true
	retry := r.do(r.request(take))
	require.Equal(t, command.Undecided, retry.Outcome.Status)
	r.outvoted = false
	r.settle()
	require.EqualValues(t, 1, retry.Outcome.Count)
}

func TestAnAcknowledgedSlotKeepsNoTuplesAndStillRunsOnce(t *testing.T) {
	r := newRig(t, 1)
	r.startCampaign(3, 0)
	first := r.request(takeJob()).(*command.Take)
	second := *first
	second.Seq++
	r.do(first)
	r.checkpoint()
	r.do(&command.Acknowledge{Request: first.Request})
	r.checkpoint()
	r.restart()
	require.EqualValues(t, errcode.OutcomeUnknown, r.do(first).Outcome.Code)

	r.do(&second)
	r.do(&command.Acknowledge{Request: first.Request})
	require.Equal(t, jobs(1), itemsOf(r.do(&second)), "a late acknowledgement is not for the slot's next take")
}
