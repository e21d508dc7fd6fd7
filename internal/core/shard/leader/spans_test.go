package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

var (
	anyA = encode("a", tuple.Int, tuple.Int)
	bagA = command.Bag{Space: space, Signature: tuple.AppendSignature(nil, tuple.Fields(encode("a", 1, 1), nil))}
)

// otherShard is the one that a peer leads.
const otherShard = 7

// peer is another shard's leader, which keeps its calls for the test to answer.
type peer struct {
	calls   []command.Command
	tickets []link.Ticket
}

func (p *peer) Serve(ticket link.Ticket, _ consensus.TermAttestation, encoded []byte) ([]byte, error) {
	c, rest, err := command.Decode(encoded)
	p.calls, p.tickets = append(p.calls, copyOf(c)), append(p.tickets, ticket)
	return rest, err
}

func (r *rig) meetPeer() *peer {
	p := new(peer)
	r.links.OpenServer(otherShard, p)
	return p
}

func (r *rig) status(c command.Command) command.Status { return r.do(c).Outcome.Status }

func (r *rig) listed() []command.Listed { return r.do(&command.Spans{Space: space}).Wide.Bags[0].Parts }

func attempt(number uint32, c command.Command) command.Command {
	c = copyOf(c)
	command.RequestOf(c).Attempt = number
	return c
}

func TestWideningEndsTheWaitsThatTakeTheHomeForTheWholeBag(t *testing.T) {
	r := newRig(t, 1)
	var directed []*command.Answer
	for range 5 {
		directed = append(directed, r.do(r.request(&command.Take{Pattern: anyA})), r.do(&command.Queue{Query: queryOf(anyA)}), r.do(&command.Read{Query: queryOf(anyA)}))
	}
	watch, reserve := r.do(&command.Watch{Query: queryOf(anyA)}), r.do(&command.Reserve{Query: queryOf(anyA)})
	other, spans := r.do(r.request(&command.Take{Pattern: encode("b", 1, 1)})), r.do(&command.Spans{Space: space, Wait: true})
	require.Equal(t, command.Undecided, spans.Outcome.Status)

	r.do(&command.Widen{Bag: bagA})
	for _, answer := range directed {
		require.Equal(t, command.Wide, answer.Outcome.Status)
	}
	require.Equal(t, command.Dry, watch.Outcome.Status)
	require.Equal(t, command.Dry, reserve.Outcome.Status)
	require.Equal(t, command.Undecided, other.Outcome.Status)
	require.Equal(t, []command.WideBag{{Signature: bagA.Signature}}, spans.Wide.Bags)
	require.NotZero(t, spans.Epoch)
	require.Equal(t, spans.Epoch, r.do(&command.Recheck{Space: space, Token: watch.Token}).Epoch)
	require.Equal(t, spans.Epoch, r.do(&command.Count{Query: queryOf(anyA)}).Epoch)
	require.Equal(t, spans.Epoch, r.do(&command.Scan{Query: queryOf(anyA), Max: 1}).Epoch)
	require.Equal(t, command.Wide, r.status(&command.Read{Query: queryOf(anyA), IfNone: command.Probe}))
}

func TestAWideHomeRunsNoFirstAttemptButKeepsThoseThatRan(t *testing.T) {
	r := newRig(t, 1)
	r.do(r.request(outOf(item{"a", 1, 1}, item{"a", 1, 2})))
	before, behind := r.request(&command.Take{Pattern: anyA}), r.request(&command.Take{Pattern: anyA})
	r.do(before)
	r.send(&command.Widen{Bag: bagA})
	require.Equal(t, command.Wide, r.status(behind), "it was logged behind the Widen")
	r.checkpoint()
	r.restart()
	require.Equal(t, []item{{"a", 1, 1}}, itemsOf(r.do(before)))
	require.Equal(t, command.Wide, r.status(behind))
	require.Equal(t, []command.BagVersion{{}}, r.do(&command.BagVersions{Space: space, Patterns: [][]byte{anyA}}).Versions)

	behind.(*command.Take).IfNone = command.Once
	require.Equal(t, []item{{"a", 1, 2}}, itemsOf(r.do(attempt(1, behind))))
}

func TestANameRunsEitherItsFirstAttemptOrLaterOnes(t *testing.T) {
	r := newRig(t, 1)
	r.do(r.request(outOf(item{"a", 1, 1})))
	r.do(withName("early", r.request(&command.Take{Pattern: anyA})))
	r.do(&command.Widen{Bag: bagA})
	for _, ask := range []command.Command{&command.Home{}, &command.Advance{Shard: otherShard}} {
		answer := r.do(withName("early", ask))
		require.True(t, answer.Outcome.Directed)
		require.Equal(t, []item{{"a", 1, 1}}, itemsOf(answer))
	}

	require.EqualValues(t, 1, r.do(withName("late", &command.Advance{Shard: otherShard})).Outcome.Attempt)
	for _, first := range []command.Command{&command.Close{Ending: command.None}, outOf(item{"a", 1, 2}), &command.Acknowledge{}} {
		require.Equal(t, command.Wide, r.status(withName("late", r.request(first))))
	}
	require.Empty(t, r.allItems())
}

func TestARedirectBarsItsHomeFromTheAttemptsUpToItsOwn(t *testing.T) {
	r := newRig(t, 1) // It is the home of no wide bag.
	do := func(number uint32, c command.Command) command.Outcome {
		return r.do(attempt(number, withName("load", r.request(c)))).Outcome
	}
	for number := range uint32(2) {
		require.Equal(t, number+1, do(number, &command.Redirect{Shard: otherShard}).Attempt)
	}
	require.EqualValues(t, 2, do(0, &command.Redirect{Shard: otherShard}).Attempt)
	r.restart()
	for number := range uint32(3) {
		require.Equal(t, command.Wide, do(number, outOf(item{"a", 1, 1})).Status)
	}
	for _, number := range []uint32{3, 0} {
		require.Equal(t, command.Done, do(number, outOf(item{"a", 1, 1})).Status)
	}
	require.True(t, do(2, &command.Redirect{Shard: otherShard}).Directed)
	require.Len(t, r.allItems(), 1)
}

func TestEachLeaderRepeatsItsOrdersAndUnlistsOnlyForTheLast(t *testing.T) {
	r := newRig(t, 1)
	p := r.meetPeer()
	r.do(&command.Widen{Bag: bagA})
	r.do(&command.Enlist{Bag: bagA, Shards: []uint32{0, otherShard}, Order: command.Open})
	require.Equal(t, []command.Command{&command.Obey{Bag: bagA, Order: command.Open, Epoch: 2}}, p.calls)
	r.do(&command.Enlist{Bag: bagA, Shards: []uint32{otherShard}, Order: command.Drain})
	r.checkpoint()
	r.restart()
	p = r.meetPeer()
	r.pass(time.Second, 100*time.Millisecond)
	require.Equal(t, []command.Command{&command.Obey{Bag: bagA, Order: command.Drain, Epoch: 3}}, p.calls)

	r.send(&command.Enlist{Bag: bagA, Shards: []uint32{otherShard}, Order: command.Drain})
	for r.links.Flush() {
	}
	p.tickets[0].Answer(&command.Answer{Outcome: command.Outcome{Status: command.Done}})
	r.settle()
	require.Equal(t, []command.Listed{{Shard: otherShard, Order: command.Drain, Epoch: 4}}, r.listed())

	p.tickets[1].Answer(&command.Answer{Outcome: command.Outcome{Status: command.Done}})
	r.settle()
	require.Empty(t, r.listed())
	require.EqualValues(t, wire.PastUnknown, r.do(&command.Count{Query: queryOf(anyA)}).Past)
}

func (r *rig) order(order command.Order, epoch uint64) *command.Answer {
	return r.do(&command.Obey{Bag: bagA, Home: otherShard, Order: order, Epoch: epoch})
}

// outToPart is the first attempt of an out whose home is the peer.
func (r *rig) outToPart(items ...item) command.Command {
	out := outOf(items...).(*command.Out)
	out.Parcel.Shard = otherShard
	return attempt(1, r.request(out))
}

func TestOnlyAnOpenPartWithRoomStoresAnOut(t *testing.T) {
	r := newRig(t, 1)
	early := r.outToPart(item{"a", 1, 1})
	require.Equal(t, command.Missed, r.status(early))
	r.order(command.Open, 2)
	require.Equal(t, command.Missed, r.status(early), "a miss is final")
	require.Equal(t, command.Done, r.status(r.outToPart(item{"a", 1, 2})))
	r.diskFull = true
	require.Equal(t, command.Missed, r.status(r.outToPart(item{"a", 1, 3})))
	r.diskFull = false

	r.send(&command.Obey{Bag: bagA, Order: command.Drain, Epoch: 3})
	require.Equal(t, command.Missed, r.status(r.outToPart(item{"a", 1, 4})), "it was logged behind the order")
	r.order(command.Open, 2)
	require.Equal(t, command.Missed, r.status(r.outToPart(item{"a", 1, 5})), "a late order")
	require.Equal(t, []item{{"a", 1, 2}}, r.allItems())
}

func TestAPartClosesOnlyWhenItsJobsAndTheirResultsHaveGone(t *testing.T) {
	r := newRig(t, 1)
	r.order(command.Open, 2)
	r.do(r.outToPart(item{"a", 1, 1}))
	drained := r.order(command.Drain, 3)
	staysOpen := func(why string) {
		r.pass(time.Second, 100*time.Millisecond)
		require.Equal(t, command.Undecided, drained.Outcome.Status, why)
	}
	claim := func() uint64 {
		return r.do(attempt(1, r.request(&command.Take{Pattern: anyA, IfNone: command.Once, Lease: &wire.Lease{Tries: 1}}))).Outcome.Secret
	}
	staysOpen("a job waits")
	secret := claim()
	staysOpen("it is claimed")
	r.do(r.request(settleOne(wire.EndFail, secret)))
	staysOpen("it is parked")
	r.do(r.request(&command.Requeue{Pattern: anyA, Max: 1}))
	r.far.down = true
	finish := settleOne(wire.EndFinish, claim())
	finish.Messages = []command.Message{command.Seal(space, &command.Parcel{Shard: farShard, Runs: parcels(item{"b", 1, 1})[0].Runs})}
	r.do(r.request(finish))
	staysOpen("its result has not arrived")

	r.far.down = false
	r.checkpoint()
	r.restart()
	drained = r.order(command.Drain, 3)
	r.pass(time.Second, 100*time.Millisecond)
	require.Equal(t, command.Done, drained.Outcome.Status)
}

func TestAnUndoOnAClosedPartWaitsUntilTheHomeListsItAgain(t *testing.T) {
	r := newRig(t, 1)
	home := r.meetPeer()
	r.order(command.Open, 2)
	r.do(r.outToPart(item{"a", 1, 1}))
	take := attempt(1, r.request(&command.Take{Pattern: anyA, IfNone: command.Once}))
	r.do(take)
	drained := r.order(command.Drain, 3)
	r.pass(time.Second, 100*time.Millisecond)
	require.Equal(t, command.Done, drained.Outcome.Status)

	undone := r.do(undoOf(take, 0))
	require.Equal(t, command.Undecided, undone.Outcome.Status)
	require.Empty(t, r.allItems())
	require.Equal(t, []command.Command{&command.PartReport{Bag: bagA, NeedsPart: true}}, home.calls)
	r.order(command.Drain, 5)
	require.EqualValues(t, 1, undone.Outcome.Count)
	require.Equal(t, []item{{"a", 1, 1}}, r.allItems())
}

func TestResultsStayBesideTheirJobsOnlyWhileThePartIsOpen(t *testing.T) {
	r := newRig(t, 1)
	results := command.Bag{Space: space, Signature: tuple.AppendSignature(nil, tuple.Fields(encode("far", 1, 1), nil))}
	claims := r.startCampaign(6, 6)
	// finish has the middle one of three jobs refused.
	finish := func(first int64) {
		r.do(r.request(settleOne(wire.EndRelease, claims[first+1])))
		var p command.Packer
		p.Begin(0, 0)
		id := r.newID()
		id.Space = space
		p.AddRequest(id, 0, false)
		for n := first; n < first+3; n++ {
			p.AddGroup(wire.EndFinish, claims[n:n+1], "", []command.Parcel{{Shard: farShard, Runs: parcels(farResults(n)...)[0].Runs, Beside: results.Signature}})
		}
		batch := p.Settle()
		for range 2 {
			require.Equal(t, []uint32{1}, r.do(batch).Outcome.LostGroups)
			r.restart()
		}
	}
	stored := func() []item {
		return itemsOf(r.do(&command.Scan{Query: queryOf(encode("far", tuple.Int, tuple.Int)), Max: 1000}))
	}
	r.do(&command.Obey{Bag: results, Home: farShard, Order: command.Open, Epoch: 2})
	finish(0)
	require.Equal(t, farResults(0, 2), stored())
	require.Empty(t, r.far.items)

	r.do(&command.Obey{Bag: results, Home: farShard, Order: command.Drain, Epoch: 3})
	finish(3)
	require.Equal(t, farResults(0, 2), stored())
	require.Equal(t, farResults(3, 5), r.far.items)
}
