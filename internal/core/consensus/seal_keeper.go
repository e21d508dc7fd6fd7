package consensus

import "github.com/shardline/shardline/internal/core/wal"

// A keeper has one record for each peer that has left it a seal (seals.go). It has the node in Replica, the
// Config.StartsSince in Commit, and sealInForce in Vote until the seal has ended.
const sealInForce = 1

// openSeals ends the seals that this log may be wrong about.
func (h *Host) openSeals() {
	h.seals.numbers = map[NodeID]uint32{}
	for _, number := range h.log.Groups() {
		switch record, _ := h.log.State(number); {
		case number < firstSealRecord || number >= firstAncestorRecord:
		case number >= firstKeptSealRecord:
			node := NodeID(record.Replica)
			h.seals.numbers[node] = number
			if h.starts.doubt != trusted || h.log.Salvaged() {
				h.keepSeal(node, sealIDOf(record), 0)
			}
		case h.log.Salvaged():
			h.dropSeal(number - firstSealRecord)
		}
	}
}

func (h *Host) keptSeal(node NodeID) (id sealID, isInForce bool) {
	number, known := h.seals.numbers[node]
	if record, _ := h.log.State(number); known && record.Commit == h.config.StartsSince {
		return sealIDOf(record), record.Vote == sealInForce
	}
	return id, false
}

func (h *Host) keepSeal(node NodeID, id sealID, vote uint64) {
	numbers := h.seals.numbers
	if numbers[node] == 0 {
		next := uint32(firstKeptSealRecord)
		for _, number := range numbers {
			next = max(next, number+1)
		}
		numbers[node] = next
	}
	h.log.SetState(numbers[node], wal.State{
		Replica: uint64(node), Term: uint64(id.start), Last: id.sequence, Vote: vote, Commit: h.config.StartsSince, Removed: true,
	})
	h.starts.written = h.log.Sequence()
}

// endSealAtSecondStart is called before a peer's new start is recorded.
func (h *Host) endSealAtSecondStart(node NodeID) {
	if id, isInForce := h.keptSeal(node); isInForce && id.start != h.StartOf(node) {
		h.keepSeal(node, id, 0)
	}
}

func (h *Host) receiveSeal(from NodeID, m *message) {
	id := sealID{Start(m.term), m.index}
	if kept, _ := h.keptSeal(from); id.compare(kept) > 0 && id.start == h.StartOf(from) {
		h.keepSeal(from, id, sealInForce)
	}
	h.whenDurable(h.starts.written, func() { h.send(from, m.reply(msgSealed)) })
}

func (h *Host) receiveUnseal(from NodeID, m *message) {
	id, reply := sealID{Start(m.term), m.index}, m.reply(msgUnsealed)
	switch kept, isInForce := h.keptSeal(from); {
	case id.start != h.StartOf(from):
		// Among other members, the asker could have been vouched for without a keeper.
		if r := h.replicas[m.group]; isInForce && kept == id && r != nil && r.id == m.to && r.state.Doubt == trusted {
			known := r.knownMemberships()
			reply.flag = len(known) == 1 && known[0].Index == m.commit
		}
	case id.compare(kept) > 0 || isInForce && kept == id:
		h.keepSeal(from, id, 0) // The seal itself may still be on its way.
	}
	h.whenDurable(h.starts.written, func() { h.send(from, reply) })
}
