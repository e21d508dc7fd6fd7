package gateway

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestAnOutThatMissesGoesToItsHome(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w, job := r.connect(1), encode("job", 1)
	home := r.shardOf(job)
	part := (home + 1) % r.placement.Shards
	w.send(wire.Request{Op: wire.OpOut, Tuples: job, Attempt: &wire.Attempt{Number: 1, Shard: part}})
	for i, shard := range []uint32{part, home} {
		out, call := expectCall[*command.Out](r)
		require.Equal(t, []uint32{shard, home, uint32(i + 1)}, []uint32{call.shard, out.Parcel.Shard, out.Attempt})
		call.answer(status([]command.Status{command.Missed, command.Done}[i]))
	}
	require.Empty(t, w.expectReply().Code)
}

func TestAnOutOfSeveralSignaturesIgnoresItsAttempt(t *testing.T) {
	job := encode("job", 1)
	r, tuples := newRig(t, wire.LatestVersion), slices.Concat(job, encode("job", 1.5))
	r.connect(1).send(wire.Request{Op: wire.OpOut, Tuples: tuples, Attempt: &wire.Attempt{Number: 1, Shard: r.shardOf(job) ^ 1}})
	out, call := expectCall[*command.Out](r)
	require.Zero(t, out.Attempt)
	require.Equal(t, out.Parcel.Shard, call.shard)
}

func TestANamedOutFollowsItsHomeRecordAtAGatewayThatTakesTheBagForNarrow(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w, job := r.connect(1), encode("job", 1)
	part := r.shardOf(job) ^ 1
	w.send(wire.Request{Op: wire.OpOut, Tuples: job, Name: "load"})
	_, call := expectCall[*command.Out](r)
	call.answer(status(command.Wide))
	_, call = expectCall[*command.Home](r)
	require.Equal(t, r.shardOf(job), call.shard)
	call.answer(command.Answer{Outcome: command.Outcome{Status: command.Done, Attempt: 1, Shard: part}})
	out, call := expectCall[*command.Out](r)
	require.Equal(t, []uint32{part, 1}, []uint32{call.shard, out.Attempt})
}

func TestAFinishSetsAWideBagsTuplesApartUnlessItUpdatesThatBag(t *testing.T) {
	result := encode("result", 1)
	signature := tuple.AppendSignature(nil, tuple.Fields(result, nil))
	add := wire.Update{Kind: wire.Add, Pattern: encode("result", tuple.Int), Field: 1, Operand: encode(1), Initial: result}
	for _, updates := range [][]wire.Update{nil, {add}} {
		r := newRig(t, wire.LatestVersion)
		r.view = topology.NewView(&catalog.State{
			Shards: 64, Spaces: []catalog.Space{{ID: 1, Name: "default", JoinsNumbers: true}}, ClusterVersion: wire.LatestVersion,
			Bags: []catalog.Bag{{Space: 1, Signature: signature, Token: 1}},
		})
		tuples := slices.Concat(result, encode("result", 1.5), result) // The float has the same home, and is narrow.
		r.connect(1).send(wire.Request{Op: wire.OpFinish, Claim: &wire.ClaimID{Shard: r.shardOf(result) ^ 1, Secret: 1}, Tuples: tuples, Updates: updates})
		settle, _ := expectCall[*command.Settle](r)
		require.Len(t, settle.Messages, 1)
		if updates != nil {
			require.Empty(t, settle.Local)
			continue
		}
		beside, _ := settle.Local[0].Beside()
		require.EqualValues(t, signature, beside)
		parcel, err := new(command.Opener).Open(&settle.Local[0])
		require.NoError(t, err)
		require.Equal(t, []command.Run{{Count: 2, Tuples: slices.Concat(result, result)}}, parcel.Runs)
	}
}

func TestARefusedOutIsSentToAShardWithRoom(t *testing.T) {
	r := newSpanRig(t).list()
	r.respan(r.part(1), r.part(2), r.part(3))
	w, roomy, refusals := r.connect(1), r.part(2), 0
	w.send(wire.Request{Op: wire.OpRdp, Pattern: anyJob}) // The gateway learns the span.
	r.play(nil)
	w.expectReply()
	var hint *wire.Attempt
	for range 20 {
		w.send(wire.Request{Op: wire.OpOut, Tuples: encode("job", 1), Attempt: hint})
		r.play(func(call *leaderCall, a *command.Answer) {
			if call.shard == r.home {
				a.Outcome = command.DiskFullOn(r.home)
			} else if call.shard != roomy {
				*a = status(command.Missed)
			}
		})
		reply := w.expectReply()
		if hint = reply.Hint; reply.Code != "" {
			require.True(t, reply.Elsewhere)
			refusals++
		}
	}
	require.LessOrEqual(t, refusals, 3, "one for each full shard")
}

func TestOnlyAFullDiskSendsAnOutElsewhere(t *testing.T) {
	for _, isForQuota := range []bool{false, true} {
		r := newSpanRig(t).list()
		r.respan(r.part(1), r.part(2), r.part(3))
		w := r.connect(1)
		w.send(wire.Request{Op: wire.OpRdp, Pattern: anyJob}) // The gateway learns the span.
		r.play(nil)
		w.expectReply()
		w.send(wire.Request{Op: wire.OpOut, Tuples: encode("job", 1)})
		r.play(func(_ *leaderCall, a *command.Answer) {
			a.Outcome = command.DiskFullOn(r.home)
			a.Outcome.Message, a.Outcome.IsForQuota = "in any words", isForQuota
		})
		require.Equal(t, !isForQuota, w.expectReply().Elsewhere)
	}
}
