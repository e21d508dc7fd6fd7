package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// holdFinishes has so many workers finish together while the window is full of endings. The command is sent after makeRoom.
func holdFinishes(r *rig, count int) (workers []*worker, makeRoom func()) {
	r.isBusy = true
	for r.links.HeldCalls() == 0 {
		r.links.Call(r.shardOf(anyJob), &command.Close{}, nil)
		r.endTurn()
	}
	fillers := r.calls
	r.calls = nil
	workers = finishTogether(r, slices.Repeat([][]byte{encode("result", 1)}, count)...)
	r.expectNoCall()
	return workers, func() {
		for _, call := range fillers {
			call.answer(status(command.Done))
		}
		expectCall[*command.Close](r)
	}
}

func TestWorkersThatLeaveAHeldCommandMakeNoCopiesOfIt(t *testing.T) {
	const count = 20
	r := newRig(t, wire.LatestVersion)
	workers, makeRoom := holdFinishes(r, count)
	held, backlog := r.links.HeldCalls(), r.links.Backlog()
	for _, w := range workers[:count-1] {
		w.client.Close()
		r.endTurn()
	}
	require.Equal(t, held, r.links.HeldCalls())
	require.Equal(t, backlog, r.links.Backlog())

	makeRoom()
	merged, call := expectCall[*command.Settle](r)
	require.Len(t, merged.Requests, count)
	others := make([]command.Outcome, count-1) // These have not run.
	others[count-2] = granted(80, encode("job", 8))
	call.answer(command.Answer{Outcome: granted(70, encode("job", 7)), Others: others})
	require.Equal(t, encode("job", 8), workers[count-1].expectReply().Tuples)
	told := r.lead(7, 100*time.Millisecond)
	require.Len(t, told, 2)
	require.Equal(t, command.ConnectionClosed, told[1].State)
	require.Equal(t, []uint64{70}, told[1].Claims, "a dead worker's next job must run out")
}

func TestAHeldCommandWithALeaverIsBrokenUpOnceItStalls(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	workers, makeRoom := holdFinishes(r, 2)
	workers[0].client.Close()
	makeRoom()
	_, merged := expectCall[*command.Settle](r)
	r.pass(time.Second / 2)
	require.False(t, merged.withdrawn)

	r.calls = nil
	merged.ticket.AnswerStalled(r.shardOf(encode("result", 1)))
	r.pass(time.Second / 2)
	require.True(t, merged.withdrawn, "the leader would keep the dead worker's job")
	require.True(t, slices.ContainsFunc(r.calls, func(call *leaderCall) bool {
		rest, ok := call.command.(*command.Settle)
		return ok && slices.Equal(rest.Claims, []uint64{1})
	}))
}

func TestTheHeldFinishesOfWorkersThatHaveGoneRunOnlyIfTheBacklogHasRoom(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		r := newRig(t, wire.LatestVersion)
		workers, makeRoom := holdFinishes(r, 2)
		if isFull {
			r.links.AddBacklog(int(r.gateway.BacklogLimit() / 2))
		}
		for _, w := range workers {
			w.client.Close()
		}
		makeRoom()
		if !isFull {
			merged, _ := expectCall[*command.Settle](r)
			require.Len(t, merged.Requests, 2)
		}
		r.expectNoCall()
	}
}
