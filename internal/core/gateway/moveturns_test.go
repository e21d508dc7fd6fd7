package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
)

// shardsToldOfEnd takes all calls, and returns where a turn was given up.
func shardsToldOfEnd(r *rig) (shards []uint32) {
	r.endTurn()
	for _, call := range r.calls {
		if turn, ok := call.command.(*command.Turn); ok && turn.Ends {
			shards = append(shards, call.shard)
		}
	}
	r.calls = nil
	return shards
}

// endMovePastSilentShard returns the call that the first shard has yet to answer.
func endMovePastSilentShard(t *testing.T) (*rig, *leaderCall) {
	r, _ := startMove(t)
	_, unanswered := expectCall[*command.Turn](r)
	r.pass(turnTimeout + turnPoll)
	answerNext[*command.Turn](r, doneOutcome)
	answerOwnTurns(r, doneOutcome, doneOutcome)
	answerNext[*command.Ship](r, command.Outcome{Status: command.Cancelled})
	return r, unanswered
}

func TestAMoveEndsItsTurnAtAShardThatItPassedOver(t *testing.T) {
	r, unanswered := endMovePastSilentShard(t)
	require.Contains(t, shardsToldOfEnd(r), unanswered.shard)
}

func TestATurnThatIsGrantedAfterItsMoveHasEndedIsGivenBack(t *testing.T) {
	r, unanswered := endMovePastSilentShard(t)
	shardsToldOfEnd(r)
	unanswered.answer(status(command.Done))
	require.Equal(t, []uint32{unanswered.shard}, shardsToldOfEnd(r))
}
