package leader_test

import (
	"bytes"
	"math/rand/v2"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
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

const space = 1

// rig is one node that leads shard 0, over a log that commits when the rig settles.
type rig struct {
	// trimmed counts the entries before log.
	trimmed int

	// diskWaits counts the rounds of work off the loop, each of which costs a real node a turn.
	diskWaits int

	t      testing.TB
	random *rand.Rand
	fs     vfs.FS
	now    time.Duration
	// skew is how wrong the calendar is.
	skew time.Duration
	work []background
	// loopReads counts reads of tables that were not made by work off the loop.
	loopReads atomic.Int64
	// openingReads counts those among them that opened a table, which Pebble races to do in the background.
	openingReads atomic.Int64
	offLoop      atomic.Bool

	engine  *store.Engine
	shard   *store.Shard
	links   *link.Links
	host    *leader.Host
	replica consensus.Machine

	// log holds the entries since the last checkpoint, of which `applied` have been.
	log      [][]byte
	applied  int
	ticket   uint64
	diskFull bool
	// othersHaveRoom makes this node's disk a minority.
	othersHaveRoom bool
	// outvoted keeps read barriers from passing.
	outvoted bool
	seq      uint64
	far      far
}

type background struct{ work, done func() }

func newRig(t testing.TB, seed uint64) *rig {
	r := &rig{t: t, random: rand.New(rand.NewPCG(seed, 0))}
	r.fs = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		// Pebble's own goroutines read tables too.
		if op.Kind == errorfs.OpFileReadAt && !r.offLoop.Load() && bytes.Contains(debug.Stack(), []byte("testing.tRunner")) {
			r.loopReads.Add(1)
			if bytes.Contains(debug.Stack(), []byte("sstable.NewReader(")) {
				r.openingReads.Add(1)
			}
		}
		return nil
	}))
	r.open()
	t.Cleanup(func() { r.close() })
	return r
}

func (r *rig) Now() time.Duration                         { return r.now }
func (r *rig) Wall() time.Time                            { return time.Unix(1e9, 0).Add(r.now + r.skew) }
func (r *rig) Random() uint64                             { return r.random.Uint64() }
func (r *rig) Go(work, done func())                       { r.work = append(r.work, background{work, done}) }
func (r *rig) Disk() vfs.FS                               { return r.fs }
func (r *rig) Memory() vfs.FS                             { return nil }
func (r *rig) Send(string, env.Lane, []byte)              {}
func (r *rig) Propose(data []byte) bool                   { r.log = append(r.log, bytes.Clone(data)); return true }
func (r *rig) ConfirmedBy(consensus.TermAttestation) bool { return false }
func (r *rig) Confirm(ticket uint64)                      { r.ticket = ticket }

type selfRouter struct{}

func (selfRouter) Self() topology.NodeID                 { return 1 }
func (selfRouter) Send(topology.NodeID, []byte, []byte)  {}
func (selfRouter) Leader(uint32) (topology.NodeID, bool) { return 1, true }
func (selfRouter) View() *topology.View                  { return nil }
func (selfRouter) Neighbour() topology.NodeID            { return 0 }
func (selfRouter) Refresh(uint32)                        {}

// open starts the node from its last checkpoint and replays the log as a follower.
func (r *rig) open() {
	var err error
	r.engine, err = store.Open(r, store.Options{Dir: "data", MemoryBytes: 8 << 20})
	require.NoError(r.t, err)
	r.shard, err = r.engine.Shard(0)
	require.NoError(r.t, err)
	r.links = link.New(r, selfRouter{})
	r.links.OpenServer(farShard, &r.far)
	r.host = leader.NewHost(r, r.links,
		func(uint32) bool { return r.diskFull },
		func(uint32) bool { return r.engine.OutOfRoom() },
		func(uint32) bool { return r.engine.OutOfRoom() && !r.othersHaveRoom })
	r.replica = r.host.Open(0, r.shard, r)
	for i, entry := range r.log {
		r.replica.Apply(uint64(r.trimmed+i+1), entry)
	}
	r.replica.Lead(1)
}

// reach brings the log to a cluster version.
func (r *rig) reach(version uint32) {
	r.settle()
	raise := &command.Logged{Command: &command.Version{Number: version}}
	r.log, r.applied = append(r.log, command.AppendLogged(machine.BeginEntry(nil, 0), raise, nil)), r.applied+1
	r.restart()
}

func (r *rig) close() {
	r.settle()
	require.NoError(r.t, r.engine.Close())
}

func (r *rig) restart() {
	r.close()
	r.open()
}

// failOver replaces the leader just after it has proposed its calls, which may or may not commit.
func (r *rig) failOver(committed bool) {
	for r.links.Flush() {
	}
	r.host.Flush()
	require.Greater(r.t, len(r.log), r.applied)
	if !committed {
		r.log = r.log[:r.applied]
	}
	r.applied = len(r.log)
	r.runWork()
	require.NoError(r.t, r.engine.Close())
	r.open()
}

func (r *rig) checkpoint() {
	r.replica.Save()
	r.engine.Checkpoint([]*store.Shard{r.shard}, [][]byte{{1}}, func(err error) { require.NoError(r.t, err) })
	r.log, r.applied, r.trimmed = nil, 0, r.trimmed+len(r.log)
	r.settle()
}

// settle runs turns until nothing is left to do.
func (r *rig) settle() {
	for r.turn() {
	}
	require.NoError(r.t, r.engine.Err())
}

// turn reports whether there may be more to do.
func (r *rig) turn() (busy bool) {
	busy = r.links.Flush()
	busy = r.host.Flush() || busy
	for ; r.applied < len(r.log); r.applied++ {
		if r.replica.(consensus.Fetcher).Fetch(r.log[r.applied:r.applied+1], func() {}) {
			r.runWork()
		}
		r.replica.Apply(uint64(r.trimmed+r.applied+1), r.log[r.applied])
	}
	if ticket := r.ticket; ticket != 0 && !r.outvoted {
		r.ticket = 0
		r.replica.Confirmed(ticket)
	}
	r.runWork()
	r.host.EndTurn()
	return r.links.Flush() || busy || r.host.Busy()
}

func (r *rig) runWork() {
	for ; len(r.work) > 0; r.diskWaits++ {
		for range len(r.work) {
			r.offLoop.Store(true)
			r.work[0].work()
			r.offLoop.Store(false)
			r.work[0].done()
			r.work = r.work[1:]
		}
	}
}

func (r *rig) pass(d time.Duration, step time.Duration) {
	for end := r.now + d; r.now < end; {
		r.now += step
		r.links.Tick()
		r.settle()
		r.host.Tick()
		r.engine.Tick()
		r.settle()
	}
}

// send starts a call. The answer's status is Undecided until there is one.
func (r *rig) send(c command.Command) *command.Answer {
	c = copyOf(c)
	for _, request := range requestsOf(c) {
		request.Space = space
	}
	answer := new(command.Answer)
	r.links.Call(0, c, func(a *command.Answer) { *answer = *a })
	return answer
}

func (r *rig) do(c command.Command) *command.Answer {
	answer := r.send(c)
	r.settle()
	return answer
}

// request gives c a library ID of its own.
func (r *rig) request(c command.Command) command.Command {
	r.seq++
	c = copyOf(c)
	request := requestsOf(c)[0]
	request.Client, request.Seq, request.Stamp = r.seq, 1, r.links.Clock.Now()
	return c
}

func copyOf(c command.Command) command.Command {
	copied, _, err := command.Decode(command.Append(nil, c, wire.Version2))
	if err != nil {
		panic(err)
	}
	return copied
}

func requestsOf(c command.Command) (requests []*command.Request) {
	if settle, ok := c.(*command.Settle); ok {
		for i := range settle.Requests {
			requests = append(requests, &settle.Requests[i].Request)
		}
	} else if request := command.RequestOf(c); request != nil {
		requests = append(requests, request)
	}
	return requests
}

// withName gives c a name.
func withName(name string, c command.Command) command.Command {
	c = copyOf(c)
	requestsOf(c)[0].Name = name
	return c
}

func queryOf(pattern []byte) command.Query { return command.Query{Space: space, Pattern: pattern} }

func settleOne(ending wire.Ending, claim uint64, effects ...command.Parcel) *command.Settle {
	c := command.SettleOne(command.Request{}, ending, claim, "failed")
	for i := range effects {
		c.Local = append(c.Local, command.Seal(space, &effects[i]))
	}
	return c
}

func finishAndClaim(claim uint64, next []byte) *command.Settle {
	c := settleOne(wire.EndFinish, claim)
	c.Requests[0].Max, c.Pattern = 1, next
	return c
}

func encode(values ...any) []byte {
	encoded, err := tuple.Append(nil, values...)
	if err != nil {
		panic(err)
	}
	return encoded
}

func (q query) pattern() []byte {
	if q.key < 0 {
		return encode(q.tag, keyRanges[q.key].field, tuple.Int)
	}
	return encode(q.tag, q.key, tuple.Int)
}

func parcels(items ...item) []command.Parcel {
	var parcel command.Parcel
	for _, it := range items {
		parcel.Runs = append(parcel.Runs, command.Run{Count: 1, Tuples: encode(it.tag, it.key, it.serial), Schedule: it.schedule()})
	}
	return []command.Parcel{parcel}
}

func outOf(items ...item) command.Command {
	return &command.Out{Parcel: parcels(items...)[0]}
}

func itemsOf(a *command.Answer) []item { return itemsIn(a.Outcome.Tuples) }

func itemsIn(tuples []byte) (items []item) {
	for rest := tuples; len(rest) > 0; {
		var values []any
		values, rest, _ = tuple.Decode(rest)
		items = append(items, item{values[0].(string), values[1].(int64), values[2].(int64)})
	}
	return items
}
