package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/gateway/query"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// roundTrips answers a request's calls as shards without a match would, and returns the size of each wave of them.
func roundTrips(t *testing.T, members int, request wire.Request) (waves []int) {
	r := newWideRig(t)
	r.showCatalog(make([]catalog.Member, members))
	r.pass(env.TickInterval)
	r.connect(1).send(request)
	for calls := r.takeCalls(); len(calls) > 0; calls = r.takeCalls() {
		waves = append(waves, len(calls))
		for _, call := range calls {
			switch call.command.(type) {
			case *command.Watch, *command.Reserve:
				call.answer(command.Answer{Outcome: command.Outcome{Status: command.Dry}, Token: 1})
			case *command.Recheck:
				call.answer(status(command.None))
			default:
				call.answer(status(command.Done))
			}
		}
	}
	return waves
}

func TestARequestWidensAsFarAsItsShardsShareNodes(t *testing.T) {
	for _, request := range []wire.Request{
		{Op: wire.OpCount}, {Op: wire.OpRdp}, {Op: wire.OpIn}, {Op: wire.OpWait},
		{Op: wire.OpTop, Field: 1}, {Op: wire.OpTop, Field: 1, Max: 100},
	} {
		request.Pattern = anyJob
		require.LessOrEqual(t, len(roundTrips(t, 5, request)), 6, "%+v", request)
		for _, wave := range roundTrips(t, manyShards, request) {
			require.LessOrEqual(t, wave, kernel.FanWidth, "%+v", request)
		}
	}
}

func TestSilentShardsKeepALargeTopFromNoOtherWhileItsAnswersFit(t *testing.T) {
	const most = 1000
	r := newWideRig(t)
	r.connect(1).send(wire.Request{Op: wire.OpTop, Pattern: anyJob, Field: 1, Max: most})
	r.pass(20 * kernel.FanTimeout)
	require.Len(t, r.takeCalls(), query.AskedAtOnce/most)
}

func TestAScanThroughEmptyShardsEndsItsPageInTime(t *testing.T) {
	r := newWideRig(t)
	w := r.connect(1)
	w.send(wire.Request{Op: wire.OpScan, Pattern: anyJob})
	_, first := expectCall[*command.Scan](r)
	first.answer(status(command.Done))
	r.endTurn()
	for _, glance := range r.takeCalls() {
		glance.answer(status(command.Missed))
	}
	_, second := expectCall[*command.Scan](r)
	r.pass(kernel.LongestPage)
	second.answer(status(command.Done))
	page := w.expectReply()
	require.Zero(t, page.Count)

	w.send(wire.Request{Op: wire.OpScan, Pattern: anyJob, Cursor: page.Cursor})
	_, third := expectCall[*command.Scan](r)
	require.Equal(t, second.shard+1, third.shard)
}
