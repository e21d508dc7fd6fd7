package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/gateway/take"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// reserveOne answers one of a pool's asks with a reservation, and leaves the others waiting.
func reserveOne(r *rig, token uint64) (shard uint32) {
	_, call := expectCall[*command.Reserve](r)
	r.calls = nil
	call.answer(command.Answer{Outcome: command.Outcome{Status: command.Done}, Token: token})
	return call.shard
}

func TestACancelEndsAnOpenTakeOnlyWhileNoAttemptIsUndecided(t *testing.T) {
	open := wire.Request{Op: wire.OpIn, Pattern: encode("job", tuple.Any)}
	t.Run("offered", func(t *testing.T) {
		r := newRig(t, wire.LatestVersion)
		w := r.connect(1)
		w.send(open)
		reserveOne(r, 5)
		require.NotNil(t, w.expectReply().Offer)
		w.cancel()
		require.Equal(t, "timeout", w.expectReply().Code)
		decline, _ := expectCall[*command.Decline](r)
		require.EqualValues(t, 5, decline.Token)
	})
	t.Run("undecided", func(t *testing.T) {
		r := newRig(t, wire.LatestVersion)
		w := r.connect(1)
		w.send(open)
		reserveOne(r, 5)
		offer := w.expectReply().Offer
		w.repeat(func(request *wire.Request) { request.Attempt = offer })
		_, take := expectCall[*command.Take](r)
		w.cancel()
		w.expectNoReply()
		take.answer(status(command.Missed))
		require.Equal(t, "timeout", w.expectReply().Code)
	})
}

func TestANamedTakeThatLosesTheCompareAndSetFollowsTheWinner(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w := r.connect(1)
	w.send(wire.Request{Op: wire.OpIn, Name: "a", Pattern: encode("job", tuple.Any)})
	_, home := expectCall[*command.Home](r)
	home.answer(status(command.Done))
	wanted := reserveOne(r, 5)

	_, home = expectCall[*command.Advance](r)
	home.answer(command.Answer{Outcome: command.Outcome{Status: command.Done, Attempt: 1, Shard: (wanted + 1) % 64}})
	expectCall[*command.Decline](r)
	take, call := expectCall[*command.Take](r)
	require.Equal(t, (wanted+1)%64, call.shard)
	require.Zero(t, take.Token)
	call.answer(command.Answer{Outcome: granted(0, encode("job", 7))})
	require.Equal(t, encode("job", 7), w.expectReply().Tuples)
}

func TestANamedTakeThatMayHaveACopyElsewhereTimesOutThroughItsHome(t *testing.T) {
	cancelled := func(t *testing.T, isFresh bool) (*rig, *worker) {
		r := newRig(t, wire.LatestVersion)
		w := r.connect(1)
		w.send(wire.Request{Op: wire.OpIn, Name: "a", Pattern: encode("job", tuple.Any), Fresh: isFresh})
		_, home := expectCall[*command.Home](r)
		home.answer(status(command.Done))
		r.calls = nil
		w.cancel()
		return r, w
	}
	t.Run("fresh", func(t *testing.T) {
		_, w := cancelled(t, true)
		require.Equal(t, "timeout", w.expectReply().Code)
	})
	t.Run("resent", func(t *testing.T) {
		r, w := cancelled(t, false)
		w.expectNoReply()
		ending, home := expectCall[*command.Advance](r)
		require.Equal(t, command.Cancelled, ending.Ending)
		require.NotZero(t, ending.Client)
		home.answer(status(command.Cancelled))
		require.Equal(t, "timeout", w.expectReply().Code)
	})
	t.Run("the other copy is ahead", func(t *testing.T) {
		r, w := cancelled(t, false)
		_, home := expectCall[*command.Advance](r)
		home.answer(command.Answer{Outcome: command.Outcome{Status: command.Done, Attempt: 1, Shard: 9}})
		_, take := expectCall[*command.Take](r)
		take.answer(command.Answer{Outcome: granted(0, encode("job", 7))})
		require.Equal(t, encode("job", 7), w.expectReply().Tuples)
	})
}

func TestANamedTakeThatMayHaveACopyElsewhereIsRefusedOnlyOnceEveryCopyHasEnded(t *testing.T) {
	secondAttempt := command.Answer{Outcome: command.Outcome{Status: command.Done, Attempt: 2, Shard: 9}}
	for _, code := range []errcode.Code{errcode.DiskFull, errcode.Overloaded, errcode.WrongTag, errcode.Invalid} {
		message := "the shard's words"
		if code == errcode.Invalid {
			message = command.ErrTakesSaved.Message
		}
		refused := func(t *testing.T, isFresh bool) (*rig, *worker) {
			r := newRig(t, wire.LatestVersion)
			w := r.connect(1)
			w.send(wire.Request{Op: wire.OpIn, Name: "a", Pattern: encode("job", tuple.Any), Fresh: isFresh})
			_, home := expectCall[*command.Home](r)
			home.answer(secondAttempt)
			_, take := expectCall[*command.Take](r)
			take.answer(command.Answer{Outcome: command.Refuse(errcode.New(code, "%s", message))})
			return r, w
		}
		t.Run(string(code)+", fresh", func(t *testing.T) {
			_, w := refused(t, true)
			require.EqualValues(t, code, w.expectReply().Code)
		})
		t.Run(string(code)+", resent", func(t *testing.T) {
			r, w := refused(t, false)
			w.expectNoReply()
			miss, shard := expectCall[*command.Close](r)
			require.Equal(t, command.Missed, miss.Ending)
			require.EqualValues(t, 2, miss.Attempt)
			require.EqualValues(t, 9, shard.shard)
			shard.answer(status(command.Missed))
			w.expectNoReply()
			ending, home := expectCall[*command.Advance](r)
			require.Equal(t, command.Refused, ending.Ending)
			home.answer(command.Answer{Outcome: command.Refuse(errcode.New(errcode.Overloaded, "ended"))})
			reply := w.expectReply()
			require.EqualValues(t, code, reply.Code)
			require.Equal(t, message, reply.Message)
		})
		t.Run(string(code)+", the other copy has won", func(t *testing.T) {
			r, w := refused(t, false)
			_, shard := expectCall[*command.Close](r)
			shard.answer(command.Answer{Outcome: granted(0, encode("job", 7))})
			require.Equal(t, encode("job", 7), w.expectReply().Tuples)
		})
	}
}

func TestANamedTakeWhoseSearchIsRefusedEndsItsCopies(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w := r.connect(1)
	w.send(wire.Request{Op: wire.OpIn, Name: "a", Pattern: encode("job", tuple.Any)})
	_, home := expectCall[*command.Home](r)
	home.answer(status(command.Done))
	_, search := expectCall[*command.Reserve](r)
	r.calls = nil
	search.answer(command.Answer{Outcome: command.Refuse(errcode.New(errcode.Overloaded, "too many wait"))})
	w.expectNoReply()
	ending, home := expectCall[*command.Advance](r)
	require.Equal(t, command.Refused, ending.Ending)
	home.answer(command.Answer{Outcome: command.Refuse(errcode.New(errcode.Overloaded, "ended"))})
	require.Equal(t, "too many wait", w.expectReply().Message)
}

func TestATakeMakesNoAttemptOnAnUrgentShardThatIsSilent(t *testing.T) {
	r, open := newRig(t, wire.LatestVersion), wire.Request{Op: wire.OpIn, Space: 1, Pattern: encode("job", tuple.Any)}
	// After two takes the gateway watches the shards, and goes on with that when their pool has closed.
	silent, earlier := r.shardOf(encode("job", 1)), r.connect(2)
	earlier.send(open)
	earlier.send(open)
	earlier.cancel()
	r.pass(3 * time.Second)
	for _, call := range r.takeCalls() {
		if _, watches := call.command.(*command.Supply); watches && call.shard == silent {
			call.answer(command.Answer{Outcome: command.Outcome{Status: command.Done, Priority: 9}, Stock: 1})
		}
	}
	r.takeCalls()
	w := r.connect(1)
	w.send(open)
	w.expectNoReply()
	_, asked := expectCall[*command.Reserve](r)
	require.Equal(t, silent, asked.shard)

	r.pass(2 * take.UrgentWait)
	require.True(t, asked.withdrawn)
	for _, call := range r.calls {
		if _, reserves := call.command.(*command.Reserve); reserves && call.shard != silent {
			call.answer(command.Answer{Outcome: doneOutcome, Token: 5})
			break
		}
	}
	require.NotEqual(t, silent, w.expectReply().Offer.Shard)
}
