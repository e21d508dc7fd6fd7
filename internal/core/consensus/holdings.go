package consensus

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/core/store"
)

// Holding is what one node has of one group, as a recovery needs to know it.
type Holding struct {
	Group uint32 `json:"group"`
	Node  NodeID `json:"node"`
	// Replica is zero for a checkpoint that no log goes on from.
	Replica uint64 `json:"replica,omitempty"`
	Term    uint64 `json:"term"`
	// Ends has the last entry that is known to be committed, and then the last of each term after it.
	Ends []termEnd `json:"ends"`
	// Memberships are the last one committed, and one for each change after it.
	Memberships []Membership `json:"memberships,omitempty"`
	// Trusted is set if the disk is known not to have gone back in time.
	Trusted bool `json:"trusted,omitempty"`
	// A Stateless replica can bring a sound store up to date if that has the entries up to RepairsFrom.
	Stateless   bool   `json:"stateless,omitempty"`
	RepairsFrom uint64 `json:"repairs_from,omitempty"`
	// Its kept snapshots take a sound store from KeptFrom or later to KeptTo.
	KeptFrom uint64 `json:"kept_from,omitempty"`
	KeptTo   uint64 `json:"kept_to,omitempty"`
	// Changing is set while the replica founds its group again, or is saving another such change. That ends without any message.
	Changing bool `json:"changing,omitempty"`
}

func (e termEnd) id() entryID { return entryID{e.Term, e.Index} }

func (o Holding) commit() entryID { return o.Ends[0].id() }
func (o Holding) last() entryID   { return o.Ends[len(o.Ends)-1].id() }

// Highest returns a number that is no lower than any of the holding's terms, indexes and replica IDs.
func (o Holding) Highest() uint64 { return max(o.Term, o.last().index) }

// has reports whether the log has this entry, which is committed and no earlier than the log's own commit.
func (o Holding) has(committed entryID) bool {
	i := slices.IndexFunc(o.Ends, func(end termEnd) bool { return end.Index >= committed.index })
	return i >= 0 && o.Ends[i].Term == committed.term
}

// Holdings describes this node's replicas, and the checkpoints that are left of its damaged ones.
func (h *Host) Holdings() (holdings []Holding) {
	for _, r := range h.inOrder() {
		r.advance()
		o := Holding{
			Group: r.group, Node: h.config.Self, Replica: r.id, Term: r.state.Term, Memberships: r.knownMemberships(),
			Ends: []termEnd{{r.commitTerm(), r.state.Commit}}, Trusted: r.state.Doubt == trusted, Stateless: r.stateless(),
			RepairsFrom: r.log.base.index, Changing: r.founding || r.installing || r.trustWritten > h.delivered,
		}
		for index := r.state.Commit + 1; index <= r.log.lastIndex(); index++ {
			if term := r.log.term(index); term != r.log.term(index+1) {
				o.Ends = append(o.Ends, termEnd{term, index})
			}
		}
		if chain := h.kept.byGroup[r.group]; len(chain) > 0 {
			o.KeptFrom, o.KeptTo = chain[0].base.index, chain.end()
		}
		holdings = append(holdings, o)
	}
	for _, group := range h.Damaged() {
		if _, saved, ok := h.leftOf(group); ok && saved.Applied > 0 {
			holdings = append(holdings, Holding{Group: group, Node: h.config.Self, Term: saved.Term, Ends: []termEnd{{saved.Term, saved.Applied}}})
		}
	}
	return holdings
}

// RemovedReplicas returns the ID of each group's last replica on this node, if that was deleted as removed.
func (h *Host) RemovedReplicas() map[uint32]uint64 {
	removed := map[uint32]uint64{}
	for _, group := range h.log.Groups() {
		if state, _ := h.log.State(group); state.Removed && group < firstAncestorRecord {
			removed[group] = state.Replica
		}
	}
	return removed
}

// leftOf returns what the store has of a group without a usable replica. That may be nothing, with a zero header.
func (h *Host) leftOf(group uint32) (shard *store.Shard, saved header, ok bool) {
	if h.storeBusy[group] || h.receiveOf(group) != nil {
		return nil, saved, false
	}
	shard, err := h.engine.Shard(group)
	if err == nil && shard.Header() != nil {
		saved, err = parseHeader(shard.Header())
	}
	return shard, saved, err == nil
}

// ReadUnapplied calls done with the commands that are in a replica's log, and that its Machine has yet to get.
func (h *Host) ReadUnapplied(group uint32, done func(commands [][]byte, err error)) {
	r := h.replicas[group]
	if r == nil {
		done(nil, nil)
		return
	}
	entries := r.unapplied(math.MaxUint64)
	positions, _ := r.log.locate(entries) // They have just been taken from the log.
	h.log.Read(positions, func(data [][]byte, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		var commands [][]byte
		entries, _ = fill(entries, data)
		for _, e := range entries {
			if isForMachine(e) {
				commands = append(commands, e.Data)
			}
		}
		done(commands, nil)
	})
}

// GoesOn reports whether these replicas of one group can elect a leader and serve with no others. Raft
// and vouching then see to it that nothing is lost, so a wrong answer here never costs a write unannounced.
func GoesOn(replicas []Holding) bool {
	var newest, soundUpTo uint64
	var repairsFrom []uint64
	for _, o := range replicas {
		newest = max(newest, o.Memberships[0].Index)
		if o.Stateless {
			repairsFrom = append(repairsFrom, o.RepairsFrom)
		} else {
			soundUpTo = max(soundUpTo, o.last().index)
		}
	}
	for _, o := range slices.SortedFunc(slices.Values(replicas), func(a, b Holding) int { return cmp.Compare(a.KeptFrom, b.KeptFrom) }) {
		if o.Stateless && soundUpTo >= max(o.KeptFrom, 1) {
			soundUpTo = max(soundUpTo, o.KeptTo)
		}
	}
	if soundUpTo == 0 || len(repairsFrom) > 0 && soundUpTo < slices.Min(repairsFrom) {
		return false
	}
	present := func(m Member) bool {
		return slices.ContainsFunc(replicas, func(o Holding) bool { return o.Replica == m.ID && o.Node == m.Node })
	}
	sound := func(m Member) bool {
		return slices.ContainsFunc(replicas, func(o Holding) bool { return o.Replica == m.ID && o.Node == m.Node && o.Trusted })
	}
	stops := func(m Membership) bool {
		allVouch := m.voters() > 1 && m.countVoters(present) == m.voters()
		return m.Index >= newest && !allVouch && !m.majority(sound)
	}
	return !slices.ContainsFunc(replicas, func(o Holding) bool { return slices.ContainsFunc(o.Memberships, stops) })
}

// BestSources returns those of a group's holdings that keep the most of it, which are all equal. Raft's order
// of logs is not enough without a majority: a log may end in a later term, and lack an entry that another has committed.
func BestSources(holdings []Holding) []Holding {
	sources := slices.DeleteFunc(slices.Clone(holdings), func(o Holding) bool { return o.Stateless })
	if len(sources) == 0 {
		return nil
	}
	committed := slices.MaxFunc(sources, func(a, b Holding) int { return a.commit().compare(b.commit()) }).commit()
	sources = slices.DeleteFunc(sources, func(o Holding) bool { return !o.has(committed) })
	last := slices.MaxFunc(sources, func(a, b Holding) int { return a.last().compare(b.last()) }).last()
	return slices.DeleteFunc(sources, func(o Holding) bool { return o.last() != last })
}
