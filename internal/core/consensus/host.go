package consensus

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/wal"
)

// Times are counted in ticks and not read from a clock, so that a pause of this
// node never looks like another's silence.
const (
	// stuckTicks is how long a log write may take before the disk counts as stuck.
	stuckTicks = 20
	// recoveryTicks is how long Stuck stays true afterwards.
	recoveryTicks = 250
	// sweepTicks is how often every idle replica checks that it still belongs.
	sweepTicks = 1500
)

// Host is all the replicas of one node.
type Host struct {
	env    env.Env
	config Config
	engine *store.Engine
	owner  Owner
	log    *wal.Log
	err    error
	stats  Stats

	replicas map[uint32]*replica
	// ordered is replicas by group and peers their nodes; each is nil when out of date.
	ordered     []*replica
	peers       []NodeID
	unreachable map[NodeID]bool
	congestion  map[NodeID]congestion
	// disconnected holds the nodes that have not been heard since a connection with them broke.
	disconnected map[NodeID]bool
	// newborn is set if this NodeID had no past before Open. It then has forgotten nothing.
	newborn bool
	// storeBusy holds the groups whose saved state is being installed or destroyed.
	storeBusy map[uint32]bool
	unvouched int
	starts    starts
	shunned   map[NodeID]shunning
	// lost holds the groups whose replica waits for a snapshot because its log is damaged.
	lost map[uint32]bool
	// offered holds the groups of which a snapshot has been offered since Open.
	offered map[uint32]bool

	// Work lists, so that a turn costs only as much as happened in it.
	dirty, ticking []*replica
	awaiting       []afterSync
	delivered      uint64
	outboxes       map[NodeID]*outbox
	filled         []*outbox

	led, followed applyQueue
	unloaded      []*replica // see startLoads
	followersHeld bool
	checkpoints   checkpoints
	headerCopies  headerCopies
	cut           *Cut
	retention     retention
	kept          keptSnapshots
	remnants      remnants
	catchups      []*catchup
	sending       []*snapshotSend
	waitingSend   []*snapshotSend
	pacing        pacing
	receiving     []*snapshotReceive
	// refuseUntil is the tick until which snapshots are refused, after one could not be stored.
	refuseUntil int
	unstored    unstored

	ticks      int
	stuckUntil int
	sweepNext  int
}

// afterSync is work that waits for a batch of the log to be durable.
type afterSync struct {
	sequence uint64
	do       func()
}

// Flush does the work that the calls since the last Flush have caused: it writes,
// sends and applies. It is cheap when there is none. more asks for another call soon.
func (h *Host) Flush() (more bool) {
	if h.stopped() {
		return false
	}
	h.startWrites()
	h.applyCommitted()
	h.startLoads()
	if h.stopped() {
		return false
	}
	h.settleDirty()
	h.advanceCut()
	h.checkpointIfDue()
	h.copyHeaders()
	if h.stopped() {
		return false
	}
	h.log.Flush()
	h.flushOutboxes()
	return len(h.dirty) > 0 || h.canApply()
}

// FlushBeforeApply does the first part of a Flush, which must still follow. If entries that
// take long to apply are waiting, it sends the messages so far, and reports true.
func (h *Host) FlushBeforeApply() (longApply bool) {
	if h.stopped() {
		return false
	}
	h.startWrites()
	if h.stopped() || !h.led.isLong() {
		return false
	}
	h.flushOutboxes()
	return true
}

// startWrites lets the disk work while entries are applied.
func (h *Host) startWrites() {
	h.deliverDurable()
	h.settleDirty()
	if !h.stopped() {
		h.log.Flush()
	}
}

func (h *Host) settleDirty() {
	// Settling one replica may touch others, or itself again.
	for i := 0; i < len(h.dirty); i++ {
		r := h.dirty[i]
		r.isDirty = false
		r.settle()
	}
	if h.unvouched == 0 {
		h.setMending(false)
	}
	clear(h.dirty)
	h.dirty = h.dirty[:0]
}

// whenDurable runs do once the log's batch sequence is durable, which may be at once.
func (h *Host) whenDurable(sequence uint64, do func()) {
	if sequence <= h.delivered {
		do()
		return
	}
	h.awaiting = append(h.awaiting, afterSync{sequence, do})
}

func (h *Host) deliverDurable() {
	durable := h.log.Durable()
	if durable == h.delivered {
		return
	}
	h.delivered = durable
	awaiting := h.awaiting
	h.awaiting = nil
	for _, a := range awaiting {
		h.whenDurable(a.sequence, a.do)
	}
}

// Tick is called every env.TickInterval. Missed ticks are not made up.
func (h *Host) Tick() {
	if h.err != nil {
		return
	}
	h.ticks++
	h.log.Tick()
	h.led.tick(leastLedSlice)
	h.followed.tick(leastFollowedSlice)
	if h.stuckNow() {
		h.stuckUntil = h.ticks + recoveryTicks
	}
	h.sweep()
	ticking := h.ticking
	h.ticking = nil
	for _, r := range ticking {
		r.isTicking = false
		r.followMembersIfStateless()
		if r.tick() {
			r.keepTicking()
		}
	}
	h.tickSnapshots()
	h.tickRemnants()
	h.tickCatchups()
	h.tickRetention()
	h.tickStarts()
}

// sweep has one replica at a time speak up. It is the backstop for whatever a
// quiet group was never told, such as that this replica was removed.
func (h *Host) sweep() {
	if n := len(h.replicas); n > 0 && h.ticks%max(sweepTicks/n, 1) == 0 {
		h.sweepNext = (h.sweepNext + 1) % n
		h.inOrder()[h.sweepNext].speakUp()
	}
}

func (h *Host) stuckNow() bool {
	return h.log.WaitedTicks() >= stuckTicks || h.checkpoints.failing && h.engine.Backlogged()
}

// Stuck reports that this node's disk is stuck or failing, or was in the last few
// seconds. The Host hands its leaderships away by itself and the node stays
// reachable; the caller should not move leaders or replicas to it.
func (h *Host) Stuck() bool { return h.ticks < h.stuckUntil }

// SetReachable says whether messages flow both ways between this node and
// another. Nodes are reachable until it says otherwise, and it must be kept up to
// date for all of Peers. Idle groups send nothing, so this is the only failure
// detector: false starts elections at once where that node leads, and a leader
// steps down at once without a reachable majority. Say false as soon as the
// connection closes, or after about 0.5 s of silence, not counting time for which this
// node itself was paused. One node's mistake deposes no leader that a majority still hears.
func (h *Host) SetReachable(node NodeID, reachable bool) {
	if node == h.config.Self || h.unreachable[node] == !reachable {
		return
	}
	if reachable {
		delete(h.unreachable, node)
	} else {
		h.unreachable[node] = true
	}
	h.peerChanged(node, !reachable)
}

// Restarted says that a node has a new boot ID, and so leads nothing any more.
func (h *Host) Restarted(node NodeID) { h.peerChanged(node, true) }

func (h *Host) peerChanged(node NodeID, lost bool) {
	for _, r := range h.inOrder() {
		if member, ok := r.members.On(node); ok || r.leaderNode() == node {
			r.peerChanged(node, member.ID, lost)
		}
	}
}

func (h *Host) inOrder() []*replica {
	if h.ordered == nil {
		for _, group := range slices.Sorted(maps.Keys(h.replicas)) {
			h.ordered = append(h.ordered, h.replicas[group])
		}
	}
	return h.ordered
}

// Groups returns, in order, the groups that have a replica here.
func (h *Host) Groups() []uint32 {
	groups := make([]uint32, 0, len(h.replicas))
	for _, r := range h.inOrder() {
		groups = append(groups, r.group)
	}
	return groups
}

// Peers returns, in order, the other nodes that share a group with this one.
// The slice is cached and must not be changed.
func (h *Host) Peers() []NodeID {
	if h.peers == nil {
		nodes := map[NodeID]bool{}
		for _, r := range h.replicas {
			for _, m := range r.members.Members {
				nodes[m.Node] = true
			}
			if r.stranger.ID > r.applied.index {
				nodes[r.stranger.Node] = true
			}
		}
		delete(nodes, h.config.Self)
		h.peers = slices.AppendSeq([]NodeID{}, maps.Keys(nodes))
		slices.Sort(h.peers)
	}
	return h.peers
}

// Leader is the local replica's belief, in constant time. The leader is zero if
// there is no replica or it knows of none.
func (h *Host) Leader(group uint32) (leader NodeID, term uint64) {
	if r := h.replicas[group]; r != nil {
		return r.reported.leader, r.reported.term
	}
	return 0, 0
}

// Status describes a group, if it has a replica here.
func (h *Host) Status(group uint32) (Status, bool) {
	r := h.replicas[group]
	if r == nil {
		return Status{}, false
	}
	s := Status{
		Membership: r.members, Leader: r.reported.leader, Term: r.state.Term, Commit: r.state.Commit,
		Applied: r.applied.index, Leading: r.leads(), Unvouched: r.state.Doubt != trusted,
	}
	if l := r.leadership; l != nil {
		s.Busy, s.Progress = l.busy(), l.progress()
	}
	return s, true
}

// Stats takes time in proportion to the number of replicas.
func (h *Host) Stats() Stats {
	s, log := h.stats, h.log.Stats()
	s.Replicas, s.Unvouched = len(h.replicas), h.unvouched
	s.LogBytes, s.Syncs, s.SyncedBytes = h.log.Bytes(), log.Syncs, log.SyncedBytes
	for _, r := range h.replicas {
		s.CacheBytes += r.log.cacheBytes
		if r.leadership != nil {
			s.Leaders++
		} else if r.leader == 0 {
			s.Leaderless++
		}
	}
	return s
}

// Err is the failure that has stopped the Host. A full or failing disk is not
// one: writes are retried, and Stuck is true meanwhile.
func (h *Host) Err() error { return h.err }

// stopped reports whether the Host or its store has failed. A failed read looks like a missing tuple, so
// from then on nothing may be applied, logged or sent. A read sets the failure before it returns.
func (h *Host) stopped() bool {
	if err := h.engine.Err(); err != nil {
		h.fail(err)
	}
	return h.err != nil
}

func (h *Host) fail(err error) {
	if h.err == nil {
		h.err = classify(err)
	}
}

// readFailed stops the Host, unless reading the log may simply be tried again or dropped.
func (h *Host) readFailed(err error) {
	if !errors.Is(err, wal.ErrReleased) && !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) {
		h.fail(fmt.Errorf("read the log: %w", err))
	}
}

// classify marks the log's and the store's errors with this package's.
func classify(err error) error {
	switch {
	case errors.Is(err, wal.ErrDamaged), errors.Is(err, store.ErrDamaged):
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	case errors.Is(err, wal.ErrVersion):
		return fmt.Errorf("%w: %w", ErrVersion, err)
	default:
		return err
	}
}

// Close releases files, after all env.Go work has ended and before the engine is
// closed. It does not call the Machines.
func (h *Host) Close() error {
	for _, s := range h.sending {
		s.exporter.Close()
	}
	for _, s := range h.receiving {
		s.importer.Abort()
	}
	if d := h.kept.draft; d != nil {
		d.close()
	}
	if a := h.remnants.attempt; a != nil {
		a.abort()
	}
	h.remnants.close()
	h.sending, h.receiving = nil, nil
	h.fail(errors.New("the consensus host is closed"))
	return h.log.Close()
}
