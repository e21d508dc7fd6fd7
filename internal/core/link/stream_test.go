package link

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/shard/command"
)

func TestCallsFollowAnAnsweredGreetingInOneBatch(t *testing.T) {
	n := newNetwork(t)
	first, second := n.a.call("first"), n.a.call("second")

	greeting := n.takeOne()
	require.Len(t, greeting.batch, headerBytes, "a guess at the leader carries no calls")
	greeting.deliver()
	n.takeOne().deliver() // its answer
	n.takeOne().deliver() // the calls
	require.Equal(t, []string{"first", "second"}, n.b.served)

	n.b.answer("second", "two")
	n.b.answer("first", "one")
	n.takeOne().deliver()
	require.Equal(t, []string{"one"}, first.answers)
	require.Equal(t, []string{"two"}, second.answers)
	require.False(t, first.Waiting())

	n.pass(env.TickInterval)
	n.cut = func(packet) bool { t.Error("a stream without calls has sent something"); return true }
	n.pass(10 * time.Second)
}

func TestANodeCallsItselfWithoutTheNetwork(t *testing.T) {
	n := newNetwork(t)
	own := n.b.call("own")
	require.Empty(t, n.take())
	n.b.answer("own", "done")
	require.Empty(t, n.take())
	require.Equal(t, []string{"done"}, own.answers)
}

func TestADryNoticeLeavesTheCallOpen(t *testing.T) {
	n := newNetwork(t)
	blocked := n.a.call("blocked")
	n.run()
	n.b.tickets["blocked"].Answer(&command.Answer{Outcome: command.Outcome{Status: command.Dry}})
	n.run()
	require.True(t, blocked.Waiting())
	n.b.answer("blocked", "at last")
	n.run()
	require.Equal(t, []string{"dry", "at last"}, blocked.answers)
}

func TestRepeatedBatchesAreIgnored(t *testing.T) {
	n := newNetwork(t)
	n.connect()
	once := n.a.call("once")
	calls := n.takeOne()
	calls.deliver()
	calls.deliver()
	require.Equal(t, []string{"once"}, n.b.served)

	n.b.answer("once", "done")
	answers := n.takeOne()
	answers.deliver()
	answers.deliver()
	require.Equal(t, []string{"done"}, once.answers)
}

func TestAGapInTheCallsHasAllOpenOnesSentAgainInOrder(t *testing.T) {
	n := newNetwork(t)
	n.connect()
	n.a.call("parked")
	n.run()

	n.a.call("overtaken")
	late := n.takeOne()
	n.a.call("overtaker")
	n.takeOne().deliver()
	require.Equal(t, []string{"parked"}, n.b.served, "nothing is served past a gap")

	n.run()
	require.Equal(t, []string{"parked"}, n.b.withdrawn, "the old epoch's waiter is dropped")
	require.Equal(t, []string{"parked", "parked", "overtaken", "overtaker"}, n.b.served)

	late.deliver()
	n.run()
	require.Len(t, n.b.served, 4, "a batch of the old epoch changes nothing")
}

func TestAPingFindsThatTheLastBatchWasLost(t *testing.T) {
	for name, test := range map[string]struct {
		lose   func(*network)
		served []string
	}{
		"the call": {func(n *network) { n.takeOne() }, []string{"call"}},
		"the answer": {func(n *network) {
			n.run()
			n.b.answer("call", "lost")
			n.takeOne()
		}, []string{"call", "call"}},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			n.connect()
			call := n.a.call("call")
			test.lose(n)
			n.pass(firstPing)
			require.Equal(t, test.served, n.b.served)
			n.b.answer("call", "done")
			n.run()
			require.Equal(t, []string{"done"}, call.answers)
		})
	}
}

// The leader forgets a session, and a late copy of its greeting opens another in the same epoch.
// That one's answers are numbered from 1 again, and must pass neither for repeats nor for the next ones.
func TestARepeatedGreetingCannotHideThatTheWaitersAreGone(t *testing.T) {
	for lost := range 2 {
		n := newNetwork(t)
		n.a.call("parked")
		greeting := n.takeOne()
		greeting.deliver()
		n.run()

		n.b.resign()
		n.take() // the reset is lost
		n.b.lead()
		greeting.deliver()
		for range lost {
			n.takeOne()
			n.b.server.sessions[party{node: n.a.id}].markDirty() // as a ping would
		}
		n.run()
		require.Equal(t, []string{"parked", "parked"}, n.b.served)
	}
}

func TestOpenCallsMoveToANewLeaderAndTheOldOneIsNotHeard(t *testing.T) {
	n := newNetwork(t)
	call := n.a.call("call")
	n.run()
	n.b.answer("call", "from the old leader")
	late := n.takeOne()

	n.elect(n.c)
	n.run()
	late.deliver()
	require.Empty(t, call.answers)
	n.c.answer("call", "from the new leader")
	n.run()
	require.Equal(t, []string{"from the new leader"}, call.answers)
}

func TestAResigningLeaderSendsItsLastAnswersFirst(t *testing.T) {
	n := newNetwork(t)
	answered, open := n.a.call("answered"), n.a.call("open")
	n.run()
	n.b.answer("answered", "done")
	n.b.resign()
	n.b.learnLeader(n.c)
	n.run()
	require.Equal(t, []string{"done"}, answered.answers)
	require.True(t, open.Waiting())
	require.Positive(t, n.a.refreshes, "the caller looks for the leader")

	n.elect(n.c)
	n.run()
	require.Equal(t, []string{"open"}, n.c.served)
}

func TestAGreetingWaitsForAnElectedLeaderToStartServing(t *testing.T) {
	n := newNetwork(t)
	n.a.learnLeader(n.c)
	n.c.learnLeader(n.c)
	n.a.call("early")
	n.run()
	require.Empty(t, n.c.served)

	n.c.lead()
	n.run() // no tick is needed
	require.Equal(t, []string{"early"}, n.c.served)
}

func TestAWithdrawnCall(t *testing.T) {
	t.Run("that was never sent is not sent", func(t *testing.T) {
		n := newNetwork(t)
		n.a.Withdraw(n.a.call("call").Call, nil)
		n.run()
		require.Empty(t, n.b.served)
	})
	t.Run("leaves the leader's queue, and is not sent to the next leader", func(t *testing.T) {
		n := newNetwork(t)
		call, late := n.a.call("call"), &caller{}
		n.run()
		n.a.Withdraw(call.Call, late.hear)
		n.run()
		require.Equal(t, []string{"call"}, n.b.withdrawn)
		n.elect(n.c)
		n.run()
		require.Empty(t, n.c.served)
		require.False(t, call.Waiting())
	})
	t.Run("whose answer was on its way has it go to the late handler", func(t *testing.T) {
		n := newNetwork(t)
		call, late := n.a.call("call"), &caller{}
		n.run()
		n.b.answer("call", "crossed")
		n.a.Withdraw(call.Call, late.hear)
		n.run()
		require.Empty(t, n.b.withdrawn)
		require.Empty(t, call.answers)
		require.Equal(t, []string{"crossed"}, late.answers)
	})
	t.Run("does not pass its answer to the call that takes its place", func(t *testing.T) {
		n := newNetwork(t)
		old := n.a.call("old")
		n.run()
		n.b.answer("old", "crossed")
		n.a.Withdraw(old.Call, nil)
		next := n.a.call("next")
		n.run()
		require.Empty(t, next.answers)
		require.True(t, next.Waiting())
	})
}

func TestWaitersLastAsLongAsTheirNodePings(t *testing.T) {
	n := newNetwork(t)
	for range 100 {
		n.a.call("parked")
	}
	n.pass(10 * time.Second)
	packets := 0
	n.cut = func(packet) bool { packets++; return false }
	n.pass(10 * lastPing)
	require.Equal(t, 20, packets, "one ping and its answer cover all the waiters")
	require.Empty(t, n.b.withdrawn)

	n.cut = func(packet) bool { return true }
	n.pass(sessionTimeout + env.TickInterval)
	require.Len(t, n.b.withdrawn, 100)
	require.Positive(t, n.a.Silence(shard))

	n.cut = nil
	n.pass(firstPing)
	require.Len(t, n.b.served, 200, "the waiters come back with their node")
	require.Zero(t, n.a.Silence(shard))
}

func TestASilentShardsTuplesAreNotBacklog(t *testing.T) {
	n := newNetwork(t)
	n.connect()
	n.cut = func(packet) bool { return true }
	n.a.out("stuck", 1000)
	n.pass(firstPing + stuckAfter)
	require.True(t, n.a.IsStuck(shard))
	require.Zero(t, n.a.Backlog())
	require.Equal(t, 1000, n.a.StuckBytes())

	n.cut = nil
	n.pass(2 * firstPing)
	require.EqualValues(t, 1000, n.a.Backlog())
	require.Zero(t, n.a.StuckBytes())
}

func TestALargeTupleTravelsOnceForARunOfAnswers(t *testing.T) {
	n := newNetwork(t)
	large, other := strings.Repeat("x", sharableBytes), strings.Repeat("y", sharableBytes)
	tuples := []string{large, "small", large, other, large}
	var calls []*caller
	for i := range tuples {
		calls = append(calls, n.a.call(string(rune('a'+i))))
	}
	n.run()
	for i, tuple := range tuples {
		n.b.answer(string(rune('a'+i)), tuple)
	}
	answers := n.takeOne()
	require.Equal(t, 3, len(answers.batch)/sharableBytes)
	answers.deliver()
	for i, call := range calls {
		require.Equal(t, tuples[i:i+1], call.answers)
	}
}

func TestAStreamGoesRoundACutAndComesBack(t *testing.T) {
	n := newNetwork(t)
	n.connect()
	n.cut = between(n.a, n.b)
	call := n.a.call("call")
	n.pass(firstPing + rerouteAfter + 2*env.TickInterval)
	require.Equal(t, []string{"call"}, n.b.served)
	require.Equal(t, n.a.id, n.b.tickets["call"].Caller(), "the relay is not taken for the caller")
	n.b.answer("call", "relayed")
	n.run()
	require.Equal(t, []string{"relayed"}, call.answers)

	n.a.call("parked")
	n.cut = nil
	n.pass(echoEvery)
	n.a.call("direct")
	require.Equal(t, n.b, n.takeOne().to)
}

func TestOnlyTheCallsOfItsOwnBatchGetAnAttestation(t *testing.T) {
	n := newNetwork(t)
	n.connect()
	word := consensus.TermAttestation{Replica: 1, Term: 7}
	n.a.call("with")
	calls := n.takeOne()
	AddAttestation(calls.batch, func(uint32) consensus.TermAttestation { return word })
	calls.deliver()
	n.a.call("without")
	n.run()
	require.Equal(t, word, n.b.attestations["with"])
	require.Zero(t, n.b.attestations["without"])
}

func TestAnUnreadableBatchCostsAResend(t *testing.T) {
	n := newNetwork(t)
	n.connect()
	call := n.a.call("call")
	n.run()
	n.b.answer("call", "cut short")
	answers := n.takeOne()
	answers.batch = answers.batch[:len(answers.batch)-1]
	answers.deliver()
	n.run()
	require.Empty(t, call.answers)
	require.Equal(t, []string{"call", "call"}, n.b.served)
}

func TestTheClockFollowsANodeThatIsFarAheadAndNeverGoesBack(t *testing.T) {
	n := newNetwork(t)
	start := n.a.Clock.Now()
	n.b.Clock.Observe(start + 500)
	require.Equal(t, start, n.b.Clock.Now(), "a small lead is left alone")
	n.b.Clock.Observe(start + 60_000)
	n.connect()
	require.Equal(t, start+60_000, n.a.Clock.Now())
	require.Equal(t, start+60_000, n.b.Clock.Now())
}

func TestARelayedBatchAttestsNothing(t *testing.T) {
	n := newNetwork(t)
	n.connect()
	n.cut = between(n.a, n.b)
	n.a.call("reroute")
	n.pass(firstPing + rerouteAfter + 2*env.TickInterval)
	n.a.call("relayed")
	calls := n.takeOne()
	require.Equal(t, n.c, calls.to)
	word := consensus.TermAttestation{Replica: 1, Term: 7}
	AddAttestation(calls.batch, func(uint32) consensus.TermAttestation { return word })
	require.Zero(t, readHeader(calls.batch).Attestation, "a leader of an earlier release would count it")
	calls.deliver()

	// The sender and the relay may be of an earlier release too.
	calls = n.takeOne()
	h := readHeader(calls.batch)
	h.Attestation = word
	h.put(calls.batch)
	calls.deliver()
	require.Contains(t, n.b.served, "relayed")
	require.Zero(t, n.b.attestations["relayed"])
}

func TestAStreamKeepsNoLargeBuffer(t *testing.T) {
	n := newNetwork(t)
	large := n.b.call(strings.Repeat("x", 500_000))
	require.Empty(t, n.take())
	require.Len(t, n.b.served, 1)
	require.LessOrEqual(t, cap(large.stream.out), ownBufferBytes)
}

func TestALargeCallIsNotChasedFromOneSlowRouteToTheNext(t *testing.T) {
	const size, crossing = 1 << 20, 4 * time.Second
	n := newNetwork(t)
	n.connect()
	// The last hop of each route holds up a large batch, and all behind it.
	heldUntil, held := map[*node]time.Duration{}, map[*node][]packet{}
	n.cut = func(p packet) bool {
		if p.to != n.b {
			return false
		}
		if len(p.batch) > size {
			heldUntil[p.from] = max(heldUntil[p.from], n.now) + crossing
		}
		if n.now < heldUntil[p.from] {
			held[p.from] = append(held[p.from], p)
		}
		return n.now < heldUntil[p.from]
	}
	large := n.a.out("large", size)
	for end := n.now + 5*crossing; len(large.answers) == 0; n.pass(env.TickInterval) {
		require.Less(t, n.now, end)
		for _, from := range n.nodes() {
			if n.now+env.TickInterval >= heldUntil[from] {
				for _, p := range held[from] {
					p.deliver()
				}
				held[from] = nil
			}
		}
		if len(n.b.served) > 0 {
			n.b.served = nil
			n.b.answer("large", "done")
		}
	}
}
