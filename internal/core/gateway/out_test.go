package gateway

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestAnOutIsToldOfNoSpaceOnlyIfNoneOfItHasRun(t *testing.T) {
	dropped := command.Answer{Outcome: command.SpaceDropped()}
	for name, c := range map[string]struct {
		first    command.Answer
		isResent bool
		want     errcode.Code
	}{
		"refused by both shards":   {first: dropped, want: errcode.NoSpace},
		"stored by one":            {first: status(command.Done), want: errcode.OutcomeUnknown},
		"resent to another leader": {first: dropped, isResent: true, want: errcode.OutcomeUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, wire.LatestVersion)
			w := r.connect(1)
			w.send(wire.Request{Op: wire.OpOut, Tuples: slices.Concat(encode("a"), encode("b"))})
			_, first := expectCall[*command.Out](r)
			_, second := expectCall[*command.Out](r)
			first.answer(c.first)
			if c.isResent {
				r.replaceLeader(second.shard)
				_, second = expectCall[*command.Out](r)
			}
			second.answer(dropped)
			if c.isResent {
				_, inquiry := expectCall[*command.Inquire](r)
				inquiry.answer(command.Answer{Outcome: command.Refuse(wire.ErrDroppedMeanwhile)})
			}
			require.EqualValues(t, c.want, w.expectReply().Code)
		})
	}
}

func TestShardsAreAskedWhetherAnEarlierCopyRanInADroppedSpace(t *testing.T) {
	missed, ran := status(command.None), command.Answer{Outcome: command.Refuse(wire.ErrDroppedMeanwhile)}
	for want, answer := range map[errcode.Code]command.Answer{errcode.NoSpace: missed, errcode.OutcomeUnknown: ran} {
		r := newRig(t, wire.LatestVersion)
		w := r.connect(1)
		w.send(wire.Request{Op: wire.OpOut, Tuples: encode("a")})
		_, call := expectCall[*command.Out](r)
		r.replaceLeader(call.shard)
		_, call = expectCall[*command.Out](r)
		call.answer(command.Answer{Outcome: command.SpaceDropped()})
		_, call = expectCall[*command.Inquire](r)
		call.answer(answer)
		require.EqualValues(t, want, w.expectReply().Code)
	}
	for want, last := range map[errcode.Code]command.Answer{"": missed, errcode.OutcomeUnknown: ran} {
		r := newRig(t, wire.LatestVersion)
		w := r.connect(1)
		w.send(wire.Request{Op: wire.OpOut, Tuples: encode("a"), Check: true})
		for range r.View().Shards - 1 {
			_, call := expectCall[*command.Inquire](r)
			call.answer(missed)
		}
		_, call := expectCall[*command.Inquire](r)
		call.answer(last)
		require.EqualValues(t, want, w.expectReply().Code)
	}
}
