package leader_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
)

func TestCheckRoomSaysWhetherThereIsRoom(t *testing.T) {
	r := newRig(t, 1)
	ask := func() (outcome command.Outcome) {
		r.links.Call(0, &command.CheckRoom{}, func(a *command.Answer) { outcome = a.Outcome })
		r.settle()
		return outcome
	}
	require.Equal(t, command.Done, ask().Status)
	r.diskFull = true
	require.EqualValues(t, errcode.DiskFull, ask().Code)
}

func TestAnAttemptOfGroupsMissesAFullHomeUnlessThatHasALastJob(t *testing.T) {
	r := newRig(t, 1)
	r.diskFull = true
	for _, want := range []command.Status{command.Missed, command.Refused} {
		out := outOf(item{"a", 1, 1}).(*command.Out)
		out.Parcel.Runs[0].FanIn = command.FanIn{ID: 1, Shard: out.Parcel.Shard, Home: out.Parcel.Shard}
		if want == command.Missed {
			out.Parcel.Runs[0].FanIn.Shard = otherShard
		}
		out.Parcel.Runs[0].Schedule.Member = true
		require.Equal(t, want, r.status(attempt(1, r.request(out))))
	}
}
