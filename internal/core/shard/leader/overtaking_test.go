package leader_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
)

func TestAnInpWhoseOnlyMatchIsGoingToABlockedTakerGetsTheNext(t *testing.T) {
	r := newRig(t, 1)
	pattern := query{tag: "a", key: 1}.pattern()
	offered := r.do(&command.Reserve{Query: queryOf(pattern)})
	var blocked []*command.Answer
	for range 2 {
		blocked = append(blocked, r.do(r.request(&command.Take{Pattern: pattern, IfNone: command.Wait})))
	}
	r.do(r.request(outOf(item{"a", 1, 1})))
	require.NotZero(t, offered.Token, "the first tuple is set aside for the oldest taker")
	probe := r.do(r.request(&command.Take{Pattern: pattern, IfNone: command.Probe}))
	require.Equal(t, command.Undecided, probe.Outcome.Status, "that taker may yet decline it")

	r.do(r.request(outOf(item{"a", 1, 2})))
	require.Equal(t, []item{{"a", 1, 1}}, itemsOf(probe), "the inp waited behind a blocked taker")
	commit := &command.Take{Pattern: pattern, IfNone: command.Once, Token: offered.Token}
	require.Equal(t, []item{{"a", 1, 2}}, itemsOf(r.do(r.request(commit))), "the offer has the newer tuple in exchange")
	r.do(r.request(outOf(item{"a", 1, 3})))
	require.Equal(t, []item{{"a", 1, 3}}, itemsOf(blocked[0]), "the blocked takers keep their order")
	require.Equal(t, command.Undecided, blocked[1].Outcome.Status)
}
