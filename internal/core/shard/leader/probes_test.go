package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
)

func TestANewLeaderConfirmsAMarkOnlyIfNoMatchCame(t *testing.T) {
	r := newRig(t, 1)
	watch := func(kind command.Kind, key int64) uint64 {
		a := r.do(command.Command{Kind: kind, Pattern: query{tag: "a", key: key}.pattern()})
		require.Equal(t, command.Dry, a.Outcome.Status)
		return a.Token
	}
	recheck := func(token uint64) command.Status {
		return r.do(command.Command{Kind: command.Recheck, Token: token}).Outcome.Status
	}
	unlogged, dry, matched := watch(command.Watch, 1), watch(command.Mark, 1), watch(command.Mark, 2)
	r.restart()
	r.do(r.request(outOf(item{"a", 3, 1}, item{"a", 2, 2})))
	require.Len(t, itemsOf(r.do(r.request(command.Command{Kind: command.Take, Pattern: query{tag: "a", key: 2}.pattern()}))), 1)
	require.Equal(t, command.None, recheck(dry))
	require.Equal(t, command.Missed, recheck(matched))
	require.Equal(t, command.Missed, recheck(unlogged))

	r.checkpoint()
	r.restart()
	require.Equal(t, command.None, recheck(dry), "a checkpoint holds the marks that stand")
	require.Equal(t, command.Missed, recheck(matched))

	r.do(r.request(outOf(item{"a", 1, 3})))
	require.Equal(t, command.Missed, recheck(dry))
	r.restart()
	require.Equal(t, command.Missed, recheck(dry), "the log after the checkpoint erases the mark again")
}

func TestProbesOfOnePatternShareAMarkUntilAMatchComes(t *testing.T) {
	r := newRig(t, 1)
	pattern := query{tag: "a", key: 1}.pattern()
	mark := func() uint64 { return r.do(command.Command{Kind: command.Mark, Pattern: pattern}).Token }
	recheck := func(token uint64) command.Status {
		return r.do(command.Command{Kind: command.Recheck, Token: token}).Outcome.Status
	}
	first := mark()
	logged := r.host.Stats.Commands
	require.Equal(t, first, mark())
	require.Equal(t, logged, r.host.Stats.Commands)
	require.Equal(t, command.None, recheck(first))

	r.do(r.request(outOf(item{"a", 1, 1})))
	require.Len(t, itemsOf(r.do(r.request(command.Command{Kind: command.Take, Pattern: pattern}))), 1)
	later := mark()
	require.Equal(t, command.Missed, recheck(first))
	require.Equal(t, command.None, recheck(later))
}

func TestAReplicaThatSawOnlyAMarksRenewalConfirmsIt(t *testing.T) {
	r := newRig(t, 1)
	mark := func() uint64 {
		return r.do(command.Command{Kind: command.Mark, Pattern: query{tag: "a", key: 1}.pattern()}).Token
	}
	recheck := func(token uint64) command.Status {
		return r.do(command.Command{Kind: command.Recheck, Token: token}).Outcome.Status
	}
	first := mark()
	r.pass(6*time.Second, time.Second)
	mark()
	r.restart()
	require.Equal(t, command.None, recheck(first), "a renewal must not end the probes under way")

	r.checkpoint()
	r.pass(12*time.Second, time.Second)
	renewed := mark()
	r.restart()
	require.Equal(t, command.None, recheck(renewed))
}

func TestTakersThatAreAllTooSlowStillGetTheTuple(t *testing.T) {
	r := newRig(t, 1)
	pattern := query{tag: "a", key: -1}.pattern()
	r.do(r.request(outOf(item{"a", 1, 1})))
	reserve := command.Command{Kind: command.Reserve, Pattern: pattern}
	first, second := r.do(reserve), r.do(reserve)
	r.pass(600*time.Millisecond, 20*time.Millisecond)
	require.Equal(t, command.Done, second.Outcome.Status, "the first offer has run out")
	commit := func(offer *command.Answer) *command.Answer {
		return r.do(r.request(command.Command{Kind: command.Take, Patience: command.Once, Attempt: 1, Pattern: pattern, Token: offer.Token}))
	}
	require.Len(t, itemsOf(commit(first)), 1)
	require.Equal(t, command.Missed, commit(second).Outcome.Status)
}
