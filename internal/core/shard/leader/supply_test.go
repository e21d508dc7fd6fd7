package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/shard/command"
)

func TestASupplyCallThatHasLongHadNoJobsStillGetsNews(t *testing.T) {
	for want, event := range map[command.Status]func(r *rig, withdraw func()){
		command.Done:      func(r *rig, _ func()) { r.do(r.request(outOf(item{"a", 1, 1}))) },
		command.Refused:   func(r *rig, _ func()) { r.do(&command.Drop{Space: space}) },
		command.Cancelled: func(_ *rig, withdraw func()) { withdraw() },
	} {
		r := newRig(t, 1)
		var answer command.Answer
		hear := func(a *command.Answer) { answer = *a }
		call := r.links.Call(0, &command.Supply{Urgency: command.Urgency{Query: queryOf(anyItem)}}, hear)
		r.pass(time.Second, env.TickInterval)
		require.True(t, call.Waiting())
		event(r, func() { r.links.Withdraw(call, hear) })
		r.pass(200*time.Millisecond, env.TickInterval)
		require.Equal(t, want, answer.Outcome.Status)
	}
}
