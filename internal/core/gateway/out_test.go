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
			r := newRig(t, wire.Version3)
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
			require.EqualValues(t, c.want, w.expectReply().Code)
		})
	}
}
