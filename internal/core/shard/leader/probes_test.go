package leader_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
)

func TestANewLeaderConfirmsAMarkOnlyIfNoMatchCame(t *testing.T) {
	r := newRig(t, 1)
	watch := func(marked bool, key int64) uint64 {
		a := r.do(&command.Watch{Query: queryOf(query{tag: "a", key: key}.pattern()), Marked: marked})
		require.Equal(t, command.Dry, a.Outcome.Status)
		return a.Token
	}
	recheck := func(token uint64) command.Status {
		return r.do(&command.Recheck{Token: token}).Outcome.Status
	}
	unlogged, dry, matched := watch(false, 1), watch(true, 1), watch(true, 2)
	r.restart()
	r.do(r.request(outOf(item{"a", 3, 1}, item{"a", 2, 2})))
	require.Len(t, itemsOf(r.do(r.request(&command.Take{Pattern: query{tag: "a", key: 2}.pattern()}))), 1)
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
	mark := func() uint64 { return r.do(&command.Watch{Query: queryOf(pattern), Marked: true}).Token }
	recheck := func(token uint64) command.Status {
		return r.do(&command.Recheck{Token: token}).Outcome.Status
	}
	first := mark()
	logged := r.host.Stats.Commands
	require.Equal(t, first, mark())
	require.Equal(t, logged, r.host.Stats.Commands)
	require.Equal(t, command.None, recheck(first))

	r.do(r.request(outOf(item{"a", 1, 1})))
	require.Len(t, itemsOf(r.do(r.request(&command.Take{Pattern: pattern}))), 1)
	later := mark()
	require.Equal(t, command.Missed, recheck(first))
	require.Equal(t, command.None, recheck(later))
}

func TestAReplicaThatSawOnlyAMarksRenewalConfirmsIt(t *testing.T) {
	r := newRig(t, 1)
	mark := func() uint64 {
		return r.do(&command.Watch{Query: queryOf(query{tag: "a", key: 1}.pattern()), Marked: true}).Token
	}
	recheck := func(token uint64) command.Status {
		return r.do(&command.Recheck{Token: token}).Outcome.Status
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
	reserve := &command.Reserve{Query: queryOf(pattern)}
	first, second := r.do(reserve), r.do(reserve)
	r.pass(600*time.Millisecond, 20*time.Millisecond)
	require.Equal(t, command.Done, second.Outcome.Status, "the first offer has run out")
	commit := func(offer *command.Answer) *command.Answer {
		return r.do(r.request(&command.Take{Request: command.Request{Attempt: 1}, IfNone: command.Once, Pattern: pattern, Token: offer.Token}))
	}
	require.Len(t, itemsOf(commit(first)), 1)
	require.Equal(t, command.Missed, commit(second).Outcome.Status)
}

func TestAWatchTellsWhetherAMatchMayHaveComeSinceAnEarlierOne(t *testing.T) {
	r := newRig(t, 1)
	pattern := encode("a", 1)
	watch := func() *command.Answer { return r.do(&command.Watch{Query: queryOf(pattern)}) }
	comeAndGo := func() {
		r.do(r.request(outOfOne("a", 1)))
		r.do(r.request(&command.Take{Pattern: pattern}))
	}
	others := func(count int) {
		for i := range count {
			r.do(r.request(outOfOne(i, 1)))
		}
	}
	standsIn := func(between func()) bool {
		others(1)
		next := watch().NextEntry
		between()
		from := watch().DryFrom
		return from != 0 && from <= next
	}
	require.True(t, standsIn(func() { others(50); r.restart() }))
	require.True(t, standsIn(func() { r.do(r.request(outOfOne("a", 2))) }))
	require.False(t, standsIn(func() { r.do(r.request(delayedOut(time.Hour, 50, bytes.Repeat(pattern, 50)))) }), "such a run is not kept")
	require.False(t, standsIn(comeAndGo))
	require.False(t, standsIn(func() { comeAndGo(); others(300) }))
	require.False(t, standsIn(func() { comeAndGo(); r.checkpoint(); r.restart() }))
	require.False(t, standsIn(func() { comeAndGo(); r.checkpoint(); r.restart(); others(1) }))
}

func TestAWatchSaysHowFarItWasDryWhenItsLeaderGoes(t *testing.T) {
	r := newRig(t, 1)
	watch := &command.Watch{Query: queryOf(encode("a", 1))}
	old := r.do(watch)
	r.do(r.request(delayedOut(time.Hour, 50, bytes.Repeat(encode("a", 2), 50))))
	r.replica.Follow()
	r.links.Flush()
	next := old.NextEntry
	r.replica.Lead(2)
	from := r.do(watch).DryFrom
	require.NotZero(t, from)
	require.LessOrEqual(t, from, next)
}
