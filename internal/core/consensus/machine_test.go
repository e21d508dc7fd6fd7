package consensus

import (
	"encoding/binary"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/store"
)

// ledger is the one true history of a group, as far as any replica has applied it.
type ledger struct {
	// chain has a hash of all commands up to each one.
	chain   []uint64
	leaders map[uint64]NodeID
}

func newLedger() *ledger { return &ledger{chain: []uint64{0}, leaders: map[uint64]NodeID{}} }

func (l *ledger) commands() int { return len(l.chain) - 1 }

// machine checks every promise of the Machine and Group interfaces. It keeps the
// commands in the store, so that snapshots have some weight.
type machine struct {
	node   *node
	id     uint32
	group  Group
	shard  *store.Shard
	ledger *ledger

	count int
	hash  uint64
	index uint64

	term     uint64
	proposed []uint64
	// reads has, for each open ticket, the commands applied anywhere when it was given.
	reads     map[uint64]int
	ticket    uint64
	confirmed uint64
}

func (o owner) OpenMachine(group uint32, s *store.Shard, g Group) Machine {
	m := &machine{node: o.node, id: group, group: g, shard: s, ledger: o.world.ledgers[group]}
	if saved, ok := s.Get(0, "state"); ok {
		m.count, m.hash = int(binary.LittleEndian.Uint64(saved)), binary.LittleEndian.Uint64(saved[8:])
		require.Equal(o.world.t, m.ledger.chain[m.count], m.hash, "opened on a state that never was")
	}
	require.Nil(o.world.t, o.machines[group], "the last Machine was not closed")
	o.machines[group] = m
	return m
}

func (m *machine) check(ok bool, promise string) {
	if w := m.node.world; !ok {
		w.t.Fatalf("group %d on node %d at %v broke the promise that %s\n%s", m.id, m.node.id, w.now, promise, w)
	}
}

func (m *machine) Apply(index uint64, data []byte) {
	m.check(index > m.index, "entries are applied in order")
	sum := xxhash.Sum64(data)
	m.index, m.count, m.hash = index, m.count+1, m.hash*31+sum+index
	if m.count > m.ledger.commands() {
		m.ledger.chain = append(m.ledger.chain, m.hash)
	}
	m.check(m.ledger.chain[m.count] == m.hash, "all replicas apply the same commands")
	if m.term != 0 {
		m.check(len(m.proposed) > 0 && m.proposed[0] == sum, "a leader applies its own proposals, with no gaps")
		m.proposed = m.proposed[1:]
	}
	if len(data) == tupleCommandBytes {
		m.shard.Append(tupleBag, 1, tupleOf(sum))
	}
	m.shard.Put(1, strconv.Itoa(m.count%512), data)
}

func (m *machine) Save() {
	m.shard.Put(0, "state", binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(m.count)), m.hash))
}

func (m *machine) Lead(term uint64) {
	m.check(m.term == 0, "Follow comes between two Leads")
	m.check(m.ledger.leaders[term] == 0, "a term has one leader")
	m.ledger.leaders[term] = m.node.id
	m.term, m.proposed, m.reads = term, nil, map[uint64]int{}
}

func (m *machine) Follow() {
	m.check(m.term != 0, "Follow comes after Lead")
	m.term = 0
}

func (m *machine) Confirmed(ticket uint64) {
	m.check(m.term != 0, "only a leader confirms")
	m.confirmed = ticket
	for open, commands := range m.reads {
		if open <= ticket {
			m.check(m.count >= commands, "a confirmed read sees all that came before it")
			delete(m.reads, open)
		}
	}
}

func (m *machine) Close() {
	m.check(m.term == 0, "Follow comes before Close")
	delete(m.node.machines, m.id)
}

func (m *machine) propose(size int) bool {
	data := make([]byte, max(size, 8))
	binary.LittleEndian.PutUint64(data, m.node.Random())
	if !m.group.Propose(data) {
		return false
	}
	m.check(m.term != 0, "only a leader proposes")
	m.proposed = append(m.proposed, xxhash.Sum64(data))
	clear(data) // as a leader reuses its buffers
	return true
}

func (m *machine) read() {
	m.ticket++
	m.reads[m.ticket] = m.ledger.commands()
	m.group.Confirm(m.ticket)
}

// offerLoad has every replica that takes itself for the group's leader propose and read.
func (w *world) offerLoad(group uint32, size int) {
	for _, n := range w.nodes {
		if m := n.machines[group]; m != nil && m.term != 0 && !n.frozen {
			m.propose(size)
			m.read()
			n.flush()
		}
	}
}

// load keeps one group busy, and watches for the longest time without a commit.
type load struct {
	stopped      bool
	longestStall time.Duration
}

func (w *world) startLoad(group uint32, every time.Duration, size int) *load {
	l := &load{}
	commands, progressed := 0, w.now
	var step func()
	step = func() {
		if l.stopped {
			return
		}
		w.offerLoad(group, size)
		// Only what a leader has applied would have been answered.
		if leader := w.leader(group); leader != nil && leader.machines[group].count > commands {
			commands, progressed = leader.machines[group].count, w.now
		}
		l.longestStall = max(l.longestStall, w.now-progressed)
		w.after(every, step)
	}
	step()
	return l
}

// write commits commands to a group, one after another.
func (w *world) write(group uint32, commands, size int) {
	w.t.Helper()
	for commands > 0 {
		var m *machine
		w.until("a leader to accept", 5*time.Second, func() bool {
			leader := w.leader(group)
			if leader == nil {
				return false
			}
			m = leader.machines[group]
			return m.propose(size)
		})
		m.node.flush()
		w.until("a commit", 5*time.Second, func() bool { return len(m.proposed) == 0 || m.term == 0 })
		if len(m.proposed) == 0 {
			commands--
		}
	}
}

// replace moves a group one step towards having its voters on exactly the given
// nodes, as a cluster's catalog replica would, and reports whether it is there.
func (w *world) replace(group uint32, want ...*node) bool {
	leader := w.leader(group)
	if leader == nil {
		return false
	}
	defer leader.flush()
	status, _ := leader.host.Status(group)
	wanted := map[NodeID]bool{}
	for _, n := range want {
		wanted[n.id] = true
		if m, ok := status.On(n.id); !ok {
			_ = leader.host.AddLearner(group, n.id)
			return false
		} else if m.Learner {
			_ = leader.host.Promote(group, n.id)
			return false
		}
	}
	for _, m := range status.Members {
		if m.Node == leader.id && !wanted[m.Node] {
			_ = leader.host.Transfer(group, want[0].id)
			return false
		} else if !wanted[m.Node] {
			_ = leader.host.Remove(group, m.Node)
			return false
		}
	}
	return true
}
