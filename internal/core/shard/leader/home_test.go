package leader_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
)

func TestAnEndedCopyOfANamedTakeGetsNoAttemptButItsRetryDoes(t *testing.T) {
	for _, ending := range []command.Status{command.Cancelled, command.Refused} {
		r := newRig(t, 1)
		r.raiseVersion()
		advance := func(seq uint64, attempt uint32, ending command.Status) command.Outcome {
			request := command.Request{Space: space, Client: 1000, Seq: seq, Name: "a", Attempt: attempt}
			return r.do(&command.Advance{Request: request, Ending: ending}).Outcome
		}
		require.Equal(t, ending, advance(1, 0, ending).Status)
		require.Equal(t, ending, advance(1, 0, command.Undecided).Status)
		require.Equal(t, command.Cancelled, advance(2, 0, command.Cancelled).Status)
		require.Equal(t, command.Cancelled, advance(1, 0, command.Undecided).Status, "the slot has gone on")

		require.EqualValues(t, 1, advance(3, 0, command.Undecided).Attempt)
		late := advance(3, 0, ending)
		require.Equal(t, command.Done, late.Status, "the attempt must be decided first")
		require.EqualValues(t, 1, late.Attempt)
	}
}
