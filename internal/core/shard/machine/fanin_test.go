package machine

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/groups"
	"github.com/shardline/shardline/internal/core/shard/machine/outbox"
	"github.com/shardline/shardline/internal/protocol/rule"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// groupRig is three shards whose messages arrive only when the test says so. Last jobs are on shard 0, in space 1.
type groupRig struct {
	*testing.T
	shards []*savingRig
	seq    uint64
}

const theGroup = 1 << 63

func newGroupRig(t *testing.T) *groupRig {
	g := &groupRig{T: t}
	for shard := range uint32(3) {
		g.shards = append(g.shards, newSavingRig(t, wire.Version5))
		g.shards[shard].shard, g.shards[shard].ShardID = shard, shard
	}
	return g
}

func (g *groupRig) run(shard uint32, c command.Command, pick *command.Pick) command.Outcome {
	outcome, _ := g.shards[shard].Execute(&command.Logged{Command: c, Decision: command.Decision{Pick: pick}})
	return outcome
}

// request is the next one of the only slot.
func (g *groupRig) request(space uint64) command.Request {
	g.seq++
	return command.Request{Space: space, Client: 1, Seq: g.seq, Stamp: 1}
}

func (g *groupRig) store(shard uint32, run command.Run) {
	run.FanIn.ID, run.FanIn.Home = theGroup, shard
	g.run(shard, &command.Out{Request: command.Request{Space: 1}, Parcel: command.Parcel{Shard: shard, Runs: []command.Run{run}}}, nil)
}

func (g *groupRig) member() []byte { return g.shards[0].tupleOf("member") }

func (g *groupRig) storeLastJob(members uint32) {
	g.store(0, command.Run{Count: 1, Tuples: g.shards[0].tupleOf("last"), Schedule: wire.Schedule{DelayMillis: wire.UntilGroupEnds}, FanIn: command.FanIn{Members: members}})
}

func (g *groupRig) storeMembers(shard, count uint32) {
	g.store(shard, command.Run{Count: count, Tuples: bytes.Repeat(g.member(), int(count)), Schedule: wire.Schedule{Member: true}})
}

func (g *groupRig) take(shard uint32, count int, c command.Take) {
	r := g.shards[shard]
	bag := r.BagOf(c.Space, wire.Waiting, g.member())
	first, end, _, _ := r.store.Span(bag, 0, count, math.MaxInt32)
	c.Pattern = g.member()
	require.EqualValues(g, count, g.run(shard, &c, &command.Pick{Signature: bag.Signature(), Spans: []command.Span{{First: first, End: end}}}).Count)
}

// end takes members in a way that cannot be undone.
func (g *groupRig) end(shard uint32, space uint64, count int) {
	g.take(shard, count, command.Take{Request: command.Request{Space: space}})
}

// move sends members of space 1 to another space that has them on shard `to`, and returns that space.
func (g *groupRig) move(from, to uint32, count int) uint64 {
	placement := tuple.Placement{Space: 2, Shards: 3}
	for placement.Home(g.shards[0].BagOf(1, wire.Waiting, g.member()).Signature()) != to {
		placement.Space++
	}
	g.take(from, count, command.Take{Request: g.request(1), Move: command.NewMove(placement, nil)})
	return placement.Space
}

func (g *groupRig) deliver(from, to uint32) (hadAny bool) {
	sender := g.shards[from]
	delivered, posted := sender.Outboxes.Positions(to)
	if posted > delivered {
		g.run(to, sender.Outboxes.Delivery(to, delivered, math.MaxInt), nil)
	}
	g.run(from, &command.Arrived{To: to, Through: g.shards[to].Outboxes.Received(from), Running: g.shards[to].Outboxes.RunningFrom(from)}, nil)
	return posted > delivered
}

// hasLastJob first delivers all messages.
func (g *groupRig) hasLastJob() bool {
	for more := true; more; {
		more = false
		for pair := range uint32(9) {
			more = g.deliver(pair/3, pair%3) || more
		}
	}
	return g.shards[0].hasLastJob(1)
}

func (g *groupRig) holdsWait(shard uint32) bool {
	found, _ := new(outbox.Search).Step(&g.shards[shard].Outboxes, 1, tuple.MustParsePattern(g.member()), new(math.MaxInt))
	return found
}

// restart takes a shard back to its last checkpoint.
func (g *groupRig) restart(shard uint32) {
	g.shards[shard].restart()
	g.shards[shard].shard, g.shards[shard].ShardID = shard, shard
}

func (g *groupRig) saveAndRestartAll() {
	for shard, r := range g.shards {
		r.checkpoint()
		g.restart(uint32(shard))
	}
}

// recover does what leaders do after a recovery.
func (g *groupRig) recover() {
	for _, from := range g.shards {
		for _, to := range g.shards {
			delivered, _ := from.Outboxes.Positions(to.shard)
			to.Outboxes.NoteReceived(from.shard, delivered)
		}
	}
	for shard := range uint32(3) {
		g.run(shard, &command.Recount{Base: 1, Shards: 3}, nil)
	}
}

func TestAMovedMemberStaysInItsGroup(t *testing.T) {
	for to := range uint32(3) {
		g := newGroupRig(t)
		g.storeLastJob(20)
		g.storeMembers(1, 20)
		space := g.move(1, to, 20)
		require.False(t, g.hasLastJob())
		g.end(to, space, 19)
		require.False(t, g.hasLastJob())
		g.end(to, space, 1)
		require.True(t, g.hasLastJob())
	}
}

func TestMembersEndWithTheSpaceThatTheyWereMovedTo(t *testing.T) {
	g := newGroupRig(t)
	g.storeLastJob(22)
	g.storeMembers(1, 22)
	g.move(1, 2, 20)
	g.move(1, 2, 1)
	require.False(t, g.hasLastJob())
	g.run(2, &command.Drop{Space: g.move(1, 2, 1)}, nil)
	require.True(t, g.hasLastJob())
}

func TestAMemberWhoseTakeIsUndoneStaysInItsGroupInVersion5(t *testing.T) {
	for shard := range uint32(2) {
		g := newGroupRig(t)
		g.storeLastJob(20)
		g.storeMembers(shard, 20)
		g.take(shard, 20, command.Take{Request: g.request(1)})
		g.saveAndRestartAll()
		require.False(t, g.hasLastJob())
		require.True(t, g.holdsWait(shard))
		g.run(shard, &command.Undo{Request: g.request(1), Kept: 5}, nil)
		require.False(t, g.hasLastJob())

		g.take(shard, 14, command.Take{Request: g.request(1)})
		g.run(shard, &command.ReportTaken{Take: command.TakeID{Client: 1, Seq: g.seq}}, nil)
		require.False(t, g.hasLastJob())
		require.False(t, g.holdsWait(shard))
		g.run(shard, &command.Undo{Request: g.request(1)}, nil)
		g.end(shard, 1, 14)
		require.False(t, g.hasLastJob(), "a late undo counts too")

		last := g.request(1)
		g.take(shard, 1, command.Take{Request: last})
		g.run(shard, &command.Acknowledge{Request: last}, nil)
		require.True(t, g.hasLastJob())
	}
}

func TestAWaitForMembersGoesOnUntilTheirLastJobHasArrived(t *testing.T) {
	for shard := range uint32(2) {
		g := newGroupRig(t)
		g.storeMembers(shard, 3)
		g.end(shard, 1, 3)
		require.False(t, g.hasLastJob())
		g.saveAndRestartAll()
		require.False(t, g.hasLastJob())
		require.True(t, g.holdsWait(shard))
		g.storeLastJob(3)
		require.True(t, g.hasLastJob())
		require.False(t, g.holdsWait(shard))
	}
}

func TestGroupsAreCountedAgainWhicheverShardsGoBack(t *testing.T) {
	for lost := range 8 {
		g, left := newGroupRig(t), []int{5, 5, 5}
		g.storeLastJob(30)
		for shard := range uint32(3) {
			g.storeMembers(shard, 10)
		}
		g.saveAndRestartAll()
		for shard := range uint32(3) {
			g.end(shard, 1, 5)
		}
		require.False(t, g.hasLastJob())
		for shard := range uint32(3) {
			if lost>>shard&1 == 1 {
				g.restart(shard)
				left[shard] = 10
			}
		}
		// A report and a member are on their way as the count begins, and another report is held.
		g.end(1, 1, 1)
		space := g.move(1, 2, 1)
		taken := g.request(1)
		g.take(1, 1, command.Take{Request: taken})
		left[1] -= 3
		g.recover()
		g.saveAndRestartAll()
		g.run(1, &command.Acknowledge{Request: taken}, nil)
		for shard, count := range left {
			g.end(uint32(shard), 1, count)
		}
		require.True(t, g.holdsWait(0))
		require.False(t, g.hasLastJob(), lost)
		g.end(2, space, 1)
		require.True(t, g.hasLastJob(), lost)
		require.False(t, g.holdsWait(0) || g.holdsWait(1) || g.holdsWait(2))
	}
}

func TestTheMembersOfARunShareTheirNote(t *testing.T) {
	const members = 10_000
	g := newGroupRig(t)
	records := func() (count int) {
		g.shards[1].store.Records(1, "", func(string, []byte) { count++ })
		return count
	}
	g.storeLastJob(members)
	g.storeMembers(1, members)
	require.Less(t, records(), members/100)
	for _, count := range []int{1, 300, members - 302} {
		g.end(1, 1, count)
		g.saveAndRestartAll()
	}
	require.False(t, g.hasLastJob())
	g.end(1, 1, 1)
	require.True(t, g.hasLastJob())
	require.Zero(t, records())
}

func TestAMemberThatBecomesAFloatStaysInItsGroup(t *testing.T) {
	g := newGroupRig(t)
	row := g.shards[1].tupleOf("score", 1, 5)
	g.storeLastJob(1)
	g.store(1, command.Run{Count: 1, Tuples: row, Schedule: wire.Schedule{Member: true}})
	bag := g.shards[1].BagOf(1, wire.Waiting, row)
	add := rule.Update(wire.Add, 2, tuple.Fields(row, nil))
	add.Numbers = 1 << 2
	g.run(1, &command.Convert{Space: 1, Home: 1, Update: add, Floats: 1 << 2, Max: 1}, nil)
	require.Zero(t, g.shards[1].Live(bag))
	require.False(t, g.hasLastJob())
}

func TestSharedNotesStayWithTheirMembers(t *testing.T) {
	random, r := rand.New(rand.NewPCG(1, 0)), newSavingRig(t, wire.Version5)
	job := r.tupleOf("job")
	bag, groupOf := r.BagOf(1, wire.Waiting, job), map[uint64]uint64{}
	for round := range uint64(2000) {
		tail := r.store.Bag(bag).Tail
		from := tail - min(tail-1, random.Uint64N(600))
		span := command.Span{First: from, End: from + 1 + random.Uint64N(2)*random.Uint64N(300)}
		var got, want command.Outcome
		r.store.Visit(bag, span.First, span.End, func(seq uint64, _ []byte) {
			if groupOf[seq] > 0 {
				want.Notes = append(want.Notes, wire.Note{Index: uint32(want.Count), Group: groupOf[seq]})
			}
			want.Count++
		})
		switch choice := random.IntN(100); {
		case choice < 1:
			r.checkpoint()
			r.restart()
		case choice < 50:
			count := 1 + random.IntN(30)
			first := r.insert(bag, count, bytes.Repeat(job, count))
			for i := range uint64(count) {
				groupOf[first+i] = round % 3 * round
			}
			if groupOf[first] != 0 {
				r.putRunNote(bag, command.Span{First: first, End: first + uint64(count)}, wire.Note{Group: groupOf[first]})
			}
		case choice < 60:
			r.remove(bag, span, &got)
			require.Equal(t, want.Notes, got.Notes)
		default:
			r.Copy(bag, span, &got)
			require.Equal(t, want.Notes, got.Notes)
		}
	}
	r.remove(bag, command.Span{End: math.MaxUint64}, &command.Outcome{})
	r.eachStoredNote(1, func(_ string, note *wire.Note, _ int) { t.Errorf("%+v is left", note) })
}

func TestARecountsReportsAreDeliveredInOrderAndOneAtATime(t *testing.T) {
	g := newGroupRig(t)
	const count = 3 * groups.GroupsPerReport
	for _, id := range rand.New(rand.NewPCG(1, 1)).Perm(count) {
		run := command.Run{Count: 1, Tuples: g.member(), Schedule: wire.Schedule{Member: true}, FanIn: command.FanIn{ID: theGroup + uint64(id)}}
		g.run(0, &command.Out{Request: command.Request{Space: 1}, Parcel: command.Parcel{Runs: []command.Run{run}}}, nil)
	}
	g.recover()
	next := uint64(theGroup)
	for after := uint64(1); next < theGroup+count; after++ { // The first message tells of the stage.
		messages := g.shards[0].Outboxes.Messages(0, after, math.MaxInt)
		require.Len(t, messages, 1)
		report, err := messages[0].GroupReport()
		require.NoError(t, err)
		for _, change := range report.Groups {
			require.Equal(t, next, change.ID)
			next++
		}
	}
}

func TestARecountOfManyGroupsTakesStepsWhileMembersEndAndMove(t *testing.T) {
	g, count := newGroupRig(t), 2*groups.RecordsPerStep+100
	last := g.shards[0].tupleOf("last")
	for id := range uint64(count) {
		group := command.FanIn{ID: theGroup + id, Members: 1}
		g.run(0, &command.Out{Request: command.Request{Space: 1}, Parcel: command.Parcel{Runs: []command.Run{
			{Count: 1, Tuples: last, Schedule: wire.Schedule{DelayMillis: wire.UntilGroupEnds}, FanIn: group},
			{Count: 1, Tuples: g.member(), Schedule: wire.Schedule{Member: true}, FanIn: group},
		}}}, nil)
	}
	released := func() int {
		g.hasLastJob()
		return int(g.shards[0].Live(g.shards[0].BagOf(1, wire.Waiting, last)))
	}
	step := func() { g.run(0, &command.Recount{Base: 1, Shards: 3}, nil) }
	g.recover()
	require.True(t, g.shards[0].Groups.RecountNeedsStep())
	// These lie on both sides of the walk's place, and the moved ones enter what it has yet to reach.
	ended := groups.RecordsPerStep + 10
	g.end(0, 1, ended)
	space := g.move(0, 0, 20)
	g.move(0, 1, 5)
	g.end(0, space, 3)
	ended += 3
	g.saveAndRestartAll()
	require.Zero(t, released())

	for g.shards[0].Groups.IsCountingMembers() {
		step()
	}
	require.Equal(t, groups.RecordsPerStep, released(), "one entry releases no more")
	for g.shards[0].Groups.RecountNeedsStep() {
		require.True(t, g.holdsWait(0))
		step()
	}
	require.Equal(t, ended, released())
	require.False(t, g.holdsWait(0))
	g.end(0, space, 17)
	g.end(0, 1, count-ended-17-5)
	require.Equal(t, count-5, released())
}
