package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/gateway/gatewaytest"
	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/gateway/reads"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

var anyBest = encode("best", tuple.Int)

func keepBest(score int) wire.Update {
	return wire.Update{Kind: wire.KeepMax, Pattern: anyBest, Field: 1, Operand: encode("best", score), Initial: encode("best", 0)}
}

// settleScores returns a settle with one group for each update.
func settleScores(r *rig, updates ...wire.Update) wire.Request {
	request := wire.Request{Op: wire.OpSettle, Shard: r.shardOf(anyJob), Updates: updates}
	for i := range updates {
		request.Groups = append(request.Groups, wire.Group{Ending: wire.EndFinish, Claims: []uint64{uint64(i)}, Updates: 1})
	}
	return request
}

func sentUpdates(t *testing.T, c *command.Settle) (updates []wire.Update) {
	for _, parcel := range gatewaytest.AllParcels(t, c) {
		updates = append(updates, parcel.Updates...)
	}
	return updates
}

func TestThePrecheckLeavesOutOnlyLeadingLosers(t *testing.T) {
	lower := wire.Update{Kind: wire.Add, Pattern: anyBest, Field: 1, Operand: encode(-50), Initial: encode("best", 0)}
	for name, c := range map[string]struct{ asked, sent []wire.Update }{
		"all lose":                       {[]wire.Update{keepBest(1), keepBest(50)}, nil},
		"winners are never merged":       {[]wire.Update{keepBest(1), keepBest(60), keepBest(70)}, []wire.Update{keepBest(60), keepBest(70)}},
		"a loser may meet another match": {[]wire.Update{keepBest(60), keepBest(1)}, []wire.Update{keepBest(60), keepBest(1)}},
		"a loser follows another update": {[]wire.Update{keepBest(1), lower, keepBest(2)}, []wire.Update{lower, keepBest(2)}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, wire.LatestVersion)
			r.connect(1).send(settleScores(r, c.asked...))
			_, read := expectCall[*command.Read](r)
			r.expectNoCall()
			read.answer(found(encode("best", 50), 1))
			settle, _ := expectCall[*command.Settle](r)
			require.Len(t, settle.Groups, len(c.asked))
			require.Equal(t, c.sent, sentUpdates(t, settle), "the wrong keep-bests were sent")
		})
	}
}

func TestAFinishGoesOnWholeIfThePrecheckIsSlow(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	r.connect(1).send(settleScores(r, keepBest(1)))
	expectCall[*command.Read](r)
	r.pass(reads.ReadTimeout)
	settle, _ := expectCall[*command.Settle](r)
	require.Equal(t, []wire.Update{keepBest(1)}, sentUpdates(t, settle))
}

func TestGroupsAreRefusedOneByOne(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	shard, result, wildcard := r.shardOf(anyJob), encode("result", 1), encode("result", tuple.Int)
	w := &worker{rig: r}
	hello := wire.Hello{Version: wire.Version, Client: 1}
	for secret := range uint64(6) {
		hello.Claims = append(hello.Claims, wire.ClaimID{Shard: shard, Secret: secret})
	}
	w.client, _ = r.gateway.Connect(w, &hello)
	r.lead(7, time.Second)
	w.send(wire.Request{Op: wire.OpSettle, Shard: shard, Tuples: slices.Concat(wildcard, result, result), Groups: []wire.Group{
		{Ending: wire.EndFinish, Claims: []uint64{0}, TupleBytes: uint32(len(wildcard))},
		{Ending: wire.EndFinish, Claims: []uint64{1, 2}, TupleBytes: uint32(len(result))},
		{Ending: wire.EndRelease, Claims: []uint64{3}, TupleBytes: uint32(len(result))},
		{Ending: wire.EndFail, Claims: []uint64{4}},
		{Ending: wire.EndReturn, Claims: []uint64{5}},
	}})
	settle, call := expectCall[*command.Settle](r)
	require.Equal(t, []uint64{1, 2, 4, 5}, settle.Claims)
	call.answer(command.Answer{Outcome: command.Outcome{Status: command.Done, LostGroups: []uint32{0}, ParkedGroups: []uint32{1}}})

	reply := w.expectReply()
	var codes []string
	for i, refusal := range reply.Refusals {
		require.EqualValues(t, i, refusal.Index, "a refusal names the wrong group")
		codes = append(codes, refusal.Code)
	}
	require.Equal(t, []string{"invalid", "claim_lost", "invalid"}, codes)
	require.Equal(t, []uint32{3}, reply.ParkedGroups)
	for secret, held := range []bool{true, true, true, true, false, false} {
		isHeld := r.gateway.Leases.MayHold(w.client.Holder(), wire.ClaimID{Shard: shard, Secret: uint64(secret)})
		require.Equal(t, held, isHeld, "the hold of claim %d", secret)
	}
}

// finishTogether has one worker for each batch of results finish and claim, in one turn.
func finishTogether(r *rig, results ...[]byte) (workers []*worker) {
	for i, tuples := range results {
		w := r.connect(uint64(i + 1))
		w.send(wire.Request{Op: wire.OpFinish, Claim: &wire.ClaimID{Shard: r.shardOf(anyJob), Secret: uint64(i)}, Tuples: tuples, Pattern: anyJob})
		workers = append(workers, w)
	}
	return workers
}

func TestATurnsFinishesShareACommandIfTheirResultsShareAShard(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	workers := finishTogether(r, encode("result", 1), encode("elsewhere"), encode("result", 2), encode("result", 3))
	merged, call := expectCall[*command.Settle](r)
	require.Equal(t, []uint64{0, 2, 3}, merged.Claims, "the wrong finishes were merged")
	require.Len(t, merged.Messages, 1)
	expectCall[*command.Settle](r)

	call.answer(command.Answer{Outcome: granted(70, encode("job", 7)), Others: []command.Outcome{command.ClaimLost(), {}}})
	require.Equal(t, encode("job", 7), workers[0].expectReply().Tuples)
	require.Equal(t, "claim_lost", workers[2].expectReply().Code)
	again, _ := expectCall[*command.Settle](r)
	require.Equal(t, []uint64{3}, again.Claims, "a request that was not run is sent alone")
}

func TestSmallSettlesShareACommandAndKeepTheirOwnRefusals(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	var workers []*worker
	for i, second := range [][]byte{encode("result", 1), encode("elsewhere"), nil} {
		first, w := encode("result", 0), r.connect(uint64(i+1))
		w.send(wire.Request{Op: wire.OpSettle, Shard: r.shardOf(anyJob), Pattern: anyJob, Max: 2, Tuples: slices.Concat(first, second), Groups: []wire.Group{
			{Ending: wire.EndFinish, Claims: []uint64{uint64(2 * i)}, TupleBytes: uint32(len(first))},
			{Ending: wire.EndFinish, Claims: []uint64{uint64(2*i + 1)}, TupleBytes: uint32(len(second))},
		}})
		workers = append(workers, w)
	}
	merged, call := expectCall[*command.Settle](r)
	require.Equal(t, []uint64{0, 1, 4, 5}, merged.Claims, "the wrong finishes were merged")
	expectCall[*command.Settle](r)

	call.answer(command.Answer{Outcome: granted(70, encode("job", 7)), Others: []command.Outcome{{Status: command.Done, LostGroups: []uint32{1}}}})
	require.Empty(t, workers[0].expectReply().Refusals)
	refusals := workers[2].expectReply().Refusals
	require.Len(t, refusals, 1)
	require.EqualValues(t, 1, refusals[0].Index)
}

func TestUnhurriedSettlesWaitForEachOtherOnlyAtABusyGateway(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	var secret uint64
	send := func(lingers bool) {
		secret++
		r.connect(secret).send(wire.Request{Op: wire.OpFinish, Claim: &wire.ClaimID{Shard: r.shardOf(anyJob), Secret: secret}, Linger: lingers})
	}
	expect := func(claims ...uint64) {
		settle, call := expectCall[*command.Settle](r)
		require.Equal(t, claims, settle.Claims)
		call.answer(command.Answer{Outcome: command.Outcome{Status: command.Done}, Others: slices.Repeat([]command.Outcome{{Status: command.Done}}, len(claims)-1)})
	}
	for range kernel.LingerFrom {
		send(true)
		expect(secret)
	}
	r.pass(env.TickInterval)
	for range 2 {
		send(true)
		r.expectNoCall()
	}
	send(false)
	expect(secret)
	r.pass(env.TickInterval)
	expect(secret-2, secret-1)
}

func TestOnlyOneTokensHeldClaimsGetConsecutiveSecrets(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	for i, c := range []struct {
		token    string
		detached bool
	}{{"ada", false}, {"bob", false}, {"ada", false}, {"ada", true}, {"ada", true}} {
		w := &worker{rig: r}
		w.client, _ = r.gateway.Connect(w, &wire.Hello{Version: wire.Version, Client: uint64(i + 1), Token: c.token})
		w.send(wire.Request{Op: wire.OpFinish, Claim: &wire.ClaimID{Shard: r.shardOf(anyJob), Secret: uint64(i)}, Pattern: anyJob, Lease: &wire.Lease{Detached: c.detached}})
	}
	for _, together := range [][]uint64{{0, 2}, {1}, {3}, {4}} {
		settle, _ := expectCall[*command.Settle](r)
		require.Equal(t, together, settle.Claims, "the wrong finishes were merged")
	}
}

func TestAWorkerThatDiesInAMergedCommandLosesItsNextJob(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	workers := finishTogether(r, encode("result", 1), encode("result", 2))
	_, merged := expectCall[*command.Settle](r)
	workers[0].client.Close()
	rest, call := expectCall[*command.Settle](r)
	require.True(t, merged.withdrawn, "the leader would keep the dead worker's job")
	require.Equal(t, []uint64{1}, rest.Claims)

	merged.answer(command.Answer{Outcome: granted(70, encode("job", 7)), Others: []command.Outcome{granted(80, encode("job", 8))}})
	workers[1].expectNoReply()
	told := r.lead(7, 100*time.Millisecond)
	require.Len(t, told, 1)
	require.Equal(t, command.ConnectionClosed, told[0].State)
	require.Equal(t, []uint64{70}, told[0].Claims)
	call.answer(command.Answer{Outcome: granted(80, encode("job", 8))})
	require.Len(t, workers[1].expectReply().Claims, 1)
}

func TestAFinishWhoseResultsStayBesideItsJobHasNoMessageForALoser(t *testing.T) {
	r := newSpanRig(t).list()
	request := settleScores(r.rig, keepBest(1))
	for request.Shard == r.shardOf(anyJob) || request.Shard == r.shardOf(anyBest) {
		request.Shard = (request.Shard + 1) % r.View().Shards
	}
	request.Tuples = encode("job", 1)
	request.Groups[0].TupleBytes = uint32(len(request.Tuples))
	r.connect(1).send(request)
	_, read := expectCall[*command.Read](r.rig)
	read.answer(found(encode("best", 50), 1))
	settle, _ := expectCall[*command.Settle](r.rig)
	require.Len(t, settle.Local, 1)
	require.Empty(t, settle.Messages)
}
