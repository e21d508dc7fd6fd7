package leader_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// wideRig is one node that leads several shards. Bag A is wide, with its home on shard 0 and a part on each other shard.
type wideRig struct {
	// rig is the node's environment, and gives requests their IDs.
	*rig
	engine *store.Engine
	links  *link.Links
	shards []*ledShard
	host   *leader.Host
	// view is the catalog, or nil.
	view *topology.View
}

type wideRouter struct {
	selfRouter
	rig *wideRig
}

func (r wideRouter) View() *topology.View { return r.rig.view }

// ledShard is a log that commits when the rig settles, unless it is frozen.
type ledShard struct {
	store   *store.Shard
	replica consensus.Machine
	log     [][]byte
	applied int
	ticket  uint64
	term    uint64
	// While it is frozen it commits nothing and passes no barrier. While it is slow it only passes barriers, and while it is unsure it only commits.
	frozen, slow, unsure, diskFull bool
}

func (s *ledShard) Propose(data []byte) bool                   { s.log = append(s.log, bytes.Clone(data)); return true }
func (s *ledShard) Confirm(ticket uint64)                      { s.ticket = ticket }
func (s *ledShard) ConfirmedBy(consensus.TermAttestation) bool { return false }

func newWideRig(t testing.TB, seed uint64, shards int) *wideRig {
	return newWideRigAt(t, seed, shards, wire.LatestVersion)
}

func newWideRigAt(t testing.TB, seed uint64, shards int, version uint32) *wideRig {
	first := command.AppendLogged(machine.BeginEntry(nil, 0), &command.Logged{Command: &command.Version{Number: version}}, nil)
	w := &wideRig{rig: newRig(t, seed)}
	for range shards {
		w.shards = append(w.shards, &ledShard{log: [][]byte{first}})
	}
	w.open()
	t.Cleanup(func() { w.close() })
	w.at(0, &command.Widen{Bag: bagA})
	for shard := 1; shard < shards; shard++ {
		w.order(uint32(shard), command.Open)
	}
	return w
}

func (w *wideRig) open() {
	var err error
	w.engine, err = store.Open(w.rig, store.Options{Dir: "wide", MemoryBytes: 8 << 20})
	require.NoError(w.t, err)
	w.links = link.New(w.rig, wideRouter{rig: w})
	never := func(uint32) bool { return false }
	w.host = leader.NewHost(w.rig, w.links, func(shard uint32) bool { return w.shards[shard].diskFull }, never, never)
	for i, s := range w.shards {
		s.store, err = w.engine.Shard(uint32(i))
		require.NoError(w.t, err)
		s.replica = w.host.Open(uint32(i), s.store, s)
		for _, entry := range s.log {
			s.replica.Apply(0, entry)
		}
		s.applied, s.ticket, s.term = len(s.log), 0, s.term+1
		s.replica.Lead(s.term)
	}
}

func (w *wideRig) close() {
	w.runWork()
	require.NoError(w.t, w.engine.Close())
}

// restart has the node start from a checkpoint. The calls that were waiting are forgotten, and what had been proposed commits.
func (w *wideRig) restart() {
	var stores []*store.Shard
	var headers [][]byte
	for _, s := range w.shards {
		s.replica.Save()
		stores, headers = append(stores, s.store), append(headers, []byte{1})
		s.log = s.log[s.applied:]
	}
	w.engine.Checkpoint(stores, headers, func(err error) { require.NoError(w.t, err) })
	w.replay()
}

// replay has the node apply its logs again, as a follower would.
func (w *wideRig) replay() {
	w.close()
	w.open()
}

// elect gives a shard a new leader. What the old one has proposed may or may not commit.
func (w *wideRig) elect(shard uint32, commits bool) {
	s := w.shards[shard]
	s.replica.Follow()
	if !commits {
		s.log = s.log[:s.applied]
	}
	for ; s.applied < len(s.log); s.applied++ {
		s.replica.Apply(0, s.log[s.applied])
	}
	s.ticket, s.term = 0, s.term+1
	s.replica.Lead(s.term)
}

func (w *wideRig) turn() (busy bool) {
	busy = w.links.Flush()
	busy = w.host.Flush() || busy
	for _, s := range w.shards {
		for ; s.applied < len(s.log) && !s.frozen && !s.slow; s.applied++ {
			s.replica.Apply(0, s.log[s.applied])
		}
		if ticket := s.ticket; ticket != 0 && !s.frozen && !s.unsure {
			s.ticket = 0
			s.replica.Confirmed(ticket)
		}
	}
	w.runWork()
	w.host.EndTurn()
	return w.links.Flush() || busy || w.host.Busy()
}

func (w *wideRig) settle() {
	for w.turn() {
	}
	require.NoError(w.t, w.engine.Err())
}

func (w *wideRig) tick() {
	w.now += env.TickInterval
	w.links.Tick()
	w.host.Tick()
}

func (w *wideRig) pass(d time.Duration) {
	for end := w.now + d; w.now < end; w.settle() {
		w.tick()
	}
}

// start begins a call. The answer's status is Undecided until there is one.
func (w *wideRig) start(shard uint32, c command.Command) *command.Answer {
	for _, request := range requestsOf(c) {
		request.Space = space
	}
	answer := new(command.Answer)
	w.links.Call(shard, c, func(a *command.Answer) { *answer = *a })
	return answer
}

func (w *wideRig) at(shard uint32, c command.Command) *command.Answer {
	answer := w.start(shard, c)
	w.settle()
	return answer
}

func (w *wideRig) order(shard uint32, order command.Order) {
	w.at(0, &command.Enlist{Bag: bagA, Shards: []uint32{shard}, Order: order})
}

func (w *wideRig) outTo(shard uint32, it item) command.Command {
	run := command.Run{Count: 1, Tuples: encode(it.tag, it.key, it.serial)}
	return attempt(min(shard, 1), w.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{run}}}))
}

func (w *wideRig) put(shard uint32, it item) {
	require.Equal(w.t, command.Done, w.at(shard, w.outTo(shard, it)).Outcome.Status)
}

// takeOnce is an attempt, which takes a match or misses.
func (w *wideRig) takeOnce(pattern []byte) command.Command {
	return attempt(1, w.request(&command.Take{Pattern: pattern, IfNone: command.Once}))
}

// held returns the tuples of bag A in one area of a shard.
func (w *wideRig) held(shard uint32, area wire.Area) []item {
	bag := store.NewBagKey(space, area, bagA.Signature)
	tuples, _ := w.shards[shard].store.Read(bag, 0, w.shards[shard].store.Bag(bag).Tail, nil)
	return itemsIn(tuples)
}

// finishing claims a new job on a shard, and returns the Settle that finishes it with these updates of bag A.
func (w *wideRig) finishing(shard uint32, updates ...wire.Update) command.Command {
	w.at(shard, w.request(outOf(item{"job", 0, 0})))
	claim := w.at(shard, w.request(&command.Take{Pattern: anyJobTuple, Lease: &wire.Lease{Millis: 3600_000}}))
	settle := command.SettleOne(command.Request{}, wire.EndFinish, claim.Outcome.Secret, "")
	if effects := []command.Message{command.Seal(space, &command.Parcel{Updates: updates})}; shard == 0 {
		settle.Local = effects
	} else {
		settle.Messages = effects
	}
	return w.request(settle)
}

var anyJobTuple = encode("job", tuple.Int, tuple.Int)

func counter(key int64) []byte { return encode("a", key, tuple.Int) }

// adding adds to a counter, which starts at `initial` if there is none.
func adding(key, delta, initial int64) wire.Update {
	return wire.Update{Kind: wire.Add, Pattern: counter(key), Field: 2, Operand: encode(delta), Initial: encode("a", key, initial)}
}

func (w *wideRig) updating(u wire.Update) command.Command {
	return w.request(&command.Update{Update: u})
}

func cancelOf(c command.Command) command.Command {
	return &command.Close{Request: *command.RequestOf(c), Ending: command.Cancelled}
}
