package consensus

import (
	"container/heap"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/store"
)

// silenceLimit is how long the world's failure detector takes to notice a node
// that did not close its connections.
const silenceLimit = 500 * time.Millisecond

// world is a cluster of Hosts in simulated time. Its seed decides everything.
type world struct {
	t      testing.TB
	random *rand.Rand
	now    time.Duration
	events eventQueue
	count  int
	nodes  []*node
	lastID NodeID
	tune   func(*Config)

	cut          map[[2]int]bool
	lossPercent  int
	maxDelay     time.Duration
	packets      int
	packetDigest uint64
	// drop loses the packets that hold a message which it picks.
	drop func(from, to *node, m *message) bool
	// beforeFlush, if set, runs at the end of every turn.
	beforeFlush func(*node)

	ledgers map[uint32]*ledger
}

type event struct {
	at    time.Duration
	order int
	do    func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(event)) }
func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].order < q[j].order
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// newWorld starts nodes, the first voters of which hold each of groups groups.
func newWorld(t testing.TB, seed uint64, nodes, voters, groups int, tune ...func(*Config)) *world {
	w := &world{
		t: t, random: rand.New(rand.NewPCG(seed, 1)), cut: map[[2]int]bool{}, ledgers: map[uint32]*ledger{},
		maxDelay: 200 * time.Microsecond, tune: func(*Config) {},
	}
	if len(tune) > 0 {
		w.tune = tune[0]
	}
	for i := range nodes {
		n := &node{world: w, slot: i, syncTime: 200 * time.Microsecond}
		w.nodes = append(w.nodes, n)
		n.wipe()
		n.start()
	}
	t.Cleanup(func() {
		for _, n := range w.nodes {
			n.kill()
		}
	})
	for group := range uint32(groups) {
		w.addGroup(group, w.nodes[:voters])
	}
	w.until("the first leaders", time.Second, w.settled)
	return w
}

func (w *world) addGroup(group uint32, voters []*node) {
	w.ledgers[group] = newLedger()
	var ids []NodeID
	for i := range voters {
		ids = append(ids, voters[(int(group)+i)%len(voters)].id)
	}
	for _, n := range voters {
		require.NoError(w.t, n.host.Bootstrap(group, 0, ids))
	}
}

func (w *world) after(delay time.Duration, do func()) {
	w.count++
	heap.Push(&w.events, event{w.now + delay, w.count, do})
}

func (w *world) upTo(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit)) + 1)
}

func (w *world) run(d time.Duration) {
	end := w.now + d
	for len(w.events) > 0 && w.events[0].at <= end {
		e := heap.Pop(&w.events).(event)
		w.now = e.at
		e.do()
	}
	w.now = end
}

// until runs the world until done holds, and returns how long that took.
func (w *world) until(what string, limit time.Duration, done func() bool) time.Duration {
	w.t.Helper()
	start := w.now
	for !done() {
		if w.now-start > limit {
			w.t.Fatalf("waited more than %v for %s\n%s", limit, what, w)
		}
		w.run(2 * time.Millisecond)
	}
	return w.now - start
}

func (w *world) String() (s string) {
	for group := range uint32(len(w.ledgers)) {
		for _, n := range w.nodes {
			if n.host == nil {
				continue
			}
			if r := n.host.replicas[group]; r != nil {
				status, _ := n.host.Status(group)
				s += fmt.Sprintf("group %d node %d: %v log %v-%v floor %v %+v\n", group, n.id, r.role, r.log.base, r.log.last(), r.floor, status)
				if v := r.vouching; v != nil {
					s += fmt.Sprintf("\tfence %d, answers %v, of %v\n", v.fence, v.answers, v.memberships)
				}
			}
		}
	}
	return s
}

// leader returns the running node that leads a group in the highest term.
func (w *world) leader(group uint32) (leader *node) {
	var term uint64
	for _, n := range w.nodes {
		if m := n.machines[group]; m != nil && !n.frozen && m.term > term {
			leader, term = n, m.term
		}
	}
	return leader
}

// follower returns a running node that has a replica of the group and does not lead it.
func (w *world) follower(group uint32) *node {
	leader := w.leader(group)
	return w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n != leader && n.machines[group] != nil })]
}

// settled reports whether every group has a leader, and every replica on a running
// node is a trusted member that has applied all of that leader's log.
func (w *world) settled() bool {
	for group := range w.ledgers {
		leader := w.leader(group)
		if leader == nil {
			return false
		}
		lead := leader.host.replicas[group]
		for _, n := range w.nodes {
			if n.host == nil {
				continue
			}
			status, has := n.host.Status(group)
			if _, member := lead.members.On(n.id); member != has {
				return false
			}
			if has && (status.Unvouched || status.Applied != lead.log.lastIndex() || status.Leader != leader.id) {
				return false
			}
		}
	}
	return true
}

func (w *world) sum(of func(Stats) uint64) (sum uint64) {
	for _, n := range w.nodes {
		if n.host != nil {
			sum += of(n.host.Stats())
		}
	}
	return sum
}

func (w *world) elections() uint64 { return w.sum(func(s Stats) uint64 { return s.Elections }) }

func (w *world) snapshots() uint64 { return w.sum(func(s Stats) uint64 { return s.SnapshotsReceived }) }

func (w *world) isolate(n *node) {
	for _, other := range w.nodes {
		w.cut[[2]int{n.slot, other.slot}], w.cut[[2]int{other.slot, n.slot}] = true, true
	}
}

func (w *world) heal() { clear(w.cut) }

// node is one machine. It is the Env and the Owner of its Host.
type node struct {
	world        *world
	slot         int
	id           NodeID
	disk, memory *vfs.MemFS
	fresh        bool
	syncTime     time.Duration

	boot     int
	engine   *store.Engine
	host     *Host
	machines map[uint32]*machine
	peers    map[NodeID]*peer

	frozen, stuck bool
	// storeFull is a full disk on which the log still has files to reuse.
	full, storeFull, noFiles atomic.Bool
	// freeBytes, unless it is zero, is the free space that the disk reports.
	freeBytes atomic.Uint64
	// held are the events that wait for a thaw, or for the disk.
	held []func()
}

type peer struct {
	boot   int
	silent time.Duration
}

// wipe gives a stopped node an empty disk, and so a new identity.
func (n *node) wipe() {
	n.world.lastID++
	n.id, n.fresh = n.world.lastID, true
	n.disk, n.memory = vfs.NewCrashableMem(), vfs.NewMem()
}

func (n *node) start() {
	n.world.t.Helper()
	require.NoError(n.world.t, n.open())
}

func (n *node) open() (err error) {
	n.boot++
	n.machines, n.peers = map[uint32]*machine{}, map[NodeID]*peer{}
	config := Config{
		Self: n.id, Dir: "log", Create: n.fresh, MemoryDir: "mirror", Headroom: 3,
		CacheBytes: 64 << 10, CheckpointBytes: 64 << 10, RetainBytes: 512 << 10, SegmentBytes: 16 << 10,
	}
	if os.Getenv("CONSENSUS_LOG") != "" {
		config.Log = slog.New(slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{Level: slog.LevelDebug})).With("node", n.id)
	}
	n.world.tune(&config)
	if n.engine, err = store.Open(n, store.Options{Dir: "store", MemoryBytes: 16 << 20}); err != nil {
		return err
	}
	if n.host, err = Open(n, config, n.engine, owner{n}); err != nil {
		n.boot++
		return errors.Join(err, n.engine.Close())
	}
	n.fresh = false
	n.schedule(n.world.upTo(env.TickInterval), n.tick)
	return nil
}

// kill ends the process. What it wrote stays, synced or not.
func (n *node) kill() {
	if n.host == nil {
		return
	}
	n.boot++
	require.NoError(n.world.t, n.host.Close())
	_ = n.engine.Close() // It reports the reads that the kill cut short.
	n.host, n.machines, n.held, n.frozen, n.stuck = nil, nil, nil, false, false
	n.full.Store(false)
	n.storeFull.Store(false)
}

// cutPower loses the mirror and all that was not synced.
func (n *node) cutPower() {
	disk := n.backup()
	n.kill()
	n.disk, n.memory = disk, vfs.NewMem()
}

func (n *node) backup() *vfs.MemFS { return n.disk.CrashClone(vfs.CrashCloneCfg{}) }

// resume thaws the node and frees its disk.
func (n *node) resume() {
	n.frozen, n.stuck = false, false
	n.full.Store(false)
	n.storeFull.Store(false)
	for _, do := range n.held {
		n.schedule(0, do)
	}
	n.held = nil
}

// schedule makes do a later turn of this run of the process.
func (n *node) schedule(delay time.Duration, do func()) {
	boot := n.boot
	n.world.after(delay, func() {
		switch {
		case n.boot != boot || n.host == nil:
		case n.frozen:
			n.held = append(n.held, do)
		default:
			do()
			n.flush()
		}
	})
}

func (n *node) flush() {
	if n.world.beforeFlush != nil {
		n.world.beforeFlush(n)
	}
	if n.host.Flush() {
		n.schedule(10*time.Microsecond, func() {})
	}
	if err := n.host.Err(); err != nil {
		n.world.t.Fatalf("node %d: %v", n.id, err)
	}
}

func (n *node) tick() {
	n.schedule(env.TickInterval, n.tick)
	n.detectFailures()
	n.engine.Tick()
	n.host.Tick()
}

func (n *node) detectFailures() {
	w := n.world
	for id := NodeID(1); id <= w.lastID; id++ {
		if n.peers[id] == nil {
			n.peers[id] = &peer{}
		}
		p, other := n.peers[id], w.node(id)
		switch {
		case other == nil || other.host == nil:
			p.silent = silenceLimit
		case other.frozen || w.cut[[2]int{n.slot, other.slot}] || w.cut[[2]int{other.slot, n.slot}]:
			p.silent += env.TickInterval
		default:
			if p.boot != 0 && p.boot != other.boot {
				n.host.Disconnected(id)
				n.host.Restarted(id)
			}
			p.boot, p.silent = other.boot, 0
			n.host.Heard(id)
		}
		if p.silent >= silenceLimit && id != n.id {
			n.host.Disconnected(id)
		}
		n.host.SetReachable(id, p.silent < silenceLimit)
	}
}

func (w *world) node(id NodeID) *node {
	if i := slices.IndexFunc(w.nodes, func(n *node) bool { return n.id == id }); i >= 0 {
		return w.nodes[i]
	}
	return nil
}

func (n *node) Now() time.Duration            { return n.world.now }
func (n *node) Wall() time.Time               { return time.Unix(0, 0).Add(n.world.now) }
func (n *node) Random() uint64                { return n.world.random.Uint64() }
func (n *node) Send(string, env.Lane, []byte) { panic("the Host sends through its Owner") }
func (n *node) Memory() vfs.FS                { return n.memory }

func (n *node) Disk() vfs.FS {
	return errorfs.Wrap(smallDisk{n.disk, n}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		writes := op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt
		switch dir := n.disk.PathDir(op.Path); {
		case writes && dir == "log" && n.full.Load(),
			writes && dir == "store/staging" && (n.full.Load() || n.storeFull.Load()):
			return syscall.ENOSPC
		case op.Kind == errorfs.OpOpen && dir == "log" && n.noFiles.Load():
			return syscall.EMFILE
		}
		return nil
	}))
}

func (n *node) Go(work, done func()) {
	var run func()
	run = func() {
		if n.stuck {
			n.held = append(n.held, run)
			return
		}
		work()
		n.schedule(n.world.upTo(50*time.Microsecond), done)
	}
	n.schedule(n.syncTime/2+n.world.upTo(n.syncTime), run)
}

type owner struct{ *node }

func (owner) LeaderChanged(uint32, NodeID, uint64) {}
func (owner) MembersChanged(uint32)                {}

func (o owner) Send(id NodeID, _ env.Lane, msg []byte) {
	w, from, to, packet := o.world, o.id, o.world.node(id), msg[3:]
	require.LessOrEqual(w.t, len(packet), MaxMessageBytes)
	w.packets++
	w.packetDigest = w.packetDigest*31 + uint64(w.now) + uint64(len(packet))
	if to == nil || w.cut[[2]int{o.slot, to.slot}] || w.random.IntN(100) < w.lossPercent {
		return
	}
	for d := openPacket(packet); w.drop != nil && len(d.rest) > 0; {
		if w.drop(o.node, to, d.next()) {
			return
		}
	}
	copies := 1
	if w.random.IntN(100) < w.lossPercent {
		copies++
	}
	for range copies {
		delay := 100 * time.Microsecond
		if w.lossPercent > 0 {
			delay += w.upTo(w.maxDelay)
		}
		// A message may outlive the process that sent it, and the one it was sent to.
		w.after(delay, func() {
			if to.id == id {
				to.schedule(0, func() { to.host.Receive(from, packet) })
			}
		})
	}
}
