package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestAShardSaysWhatAWaitsClientNeedNotCount(t *testing.T) {
	const both = wire.LacksParked | wire.LacksOtherNumbers
	pattern := encode(1, "job", tuple.Int)
	out := func(values ...any) func(*rig) { return func(r *rig) { r.do(r.request(outOfOne(values...))) } }
	for name, c := range map[string]struct {
		prepare func(*rig)
		want    wire.Lack
	}{
		"another job of the bag": {out(1, "other", 2), both},
		"text for a number":      {out(1, "job", "2"), both},
		"a float":                {out(1, "job", 2.0), wire.LacksParked},
		"a first float":          {out(1.0, "job", 2), wire.LacksParked},
		"a delayed float":        {func(r *rig) { r.do(r.request(delayedOut(time.Hour, 1, encode(1, "job", 2.0)))) }, wire.LacksParked},
		"an urgent float": {func(r *rig) {
			run := command.Run{Count: 1, Tuples: encode(1, "job", 2.0), Schedule: wire.Schedule{Priority: 3}}
			r.do(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{run}}}))
		}, wire.LacksParked},
		"a float after many bags": {func(r *rig) {
			for i := range 20 {
				out(2+i, "job", 2)(r)
			}
			out(1.0, "job", 2.0)(r)
		}, wire.LacksParked},
		"a parked job": {func(r *rig) {
			out(1, "job", 2)(r)
			claim := r.do(r.request(&command.Take{Pattern: pattern, Lease: &wire.Lease{Tries: 1}}))
			r.do(r.request(settleOne(wire.EndFail, claim.Outcome.Secret)))
		}, wire.LacksOtherNumbers},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			r.reach(wire.LatestVersion)
			c.prepare(r)
			lack := func() wire.Lack {
				token := r.do(&command.Watch{Query: queryOf(pattern), InProgress: true}).Token
				return wire.Lack(r.do(&command.Recheck{Space: space, Token: token}).Lacks) &^ wire.LacksLinks
			}
			require.Equal(t, c.want, lack())
			r.checkpoint()
			r.restart()
			require.Zero(t, lack()&^c.want, "the bags are on disk")
		})
	}
}

func TestAShardSaysThatAStageHasNoLinksOnlyUntilOneIsNoted(t *testing.T) {
	r := newRig(t, 1)
	r.reach(wire.LatestVersion)
	stage := queryOf(encode("job", tuple.Int))
	token := r.do(&command.Watch{Query: stage, InProgress: true}).Token
	lack := func() wire.Lack {
		return wire.Lack(r.do(&command.Recheck{Space: space, Token: token}).Lacks) & wire.LacksLinks
	}
	require.NotZero(t, lack())
	r.do(&command.NoteStage{Query: stage, After: [][]byte{encode("earlier")}})
	require.Zero(t, lack())
}
