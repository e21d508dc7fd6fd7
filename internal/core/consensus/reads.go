package consensus

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
)

// maxReadRounds bounds a group's heartbeat rounds in flight. Tickets that come
// meanwhile share the next round.
const maxReadRounds = 4

// reads batches ReadIndex: one round confirms every ticket given before it began.
type reads struct {
	wanted  uint64
	waiting bool
	rounds  int
	// confirmed wait for their index to be applied.
	confirmed []confirmedRead
}

type confirmedRead struct {
	ticket, index uint64
}

func (s *reads) idle() bool { return !s.waiting && s.rounds == 0 }

// Confirm implements Group.
func (r *replica) Confirm(ticket uint64) {
	if r.leads() {
		s := &r.leadership.reads
		s.wanted, s.waiting = ticket, true
		r.touch()
		r.keepTicking()
	}
}

func (l *leadership) startRead() {
	if !l.reads.waiting {
		return
	}
	// Raft would forward the request if this replica had just been deposed.
	l.r.advance()
	if s := &l.reads; l.r.leadership == l && s.rounds < maxReadRounds {
		s.waiting = false
		s.rounds++
		l.r.raft.ReadIndex(binary.LittleEndian.AppendUint64(nil, s.wanted))
	}
}

func (l *leadership) confirmed(states []raft.ReadState) {
	s := &l.reads
	for _, state := range states {
		s.rounds--
		read := confirmedRead{binary.LittleEndian.Uint64(state.RequestCtx), state.Index}
		if n := len(s.confirmed); n > 0 && s.confirmed[n-1].index == read.index {
			s.confirmed[n-1] = read
		} else {
			s.confirmed = append(s.confirmed, read)
		}
	}
	if len(states) > 0 && s.waiting {
		l.r.touch()
	}
}

func (l *leadership) reportReads() {
	s := &l.reads
	n := 0
	for n < len(s.confirmed) && s.confirmed[n].index <= l.r.applied.index {
		n++
	}
	if n > 0 {
		ticket := s.confirmed[n-1].ticket
		s.confirmed = append(s.confirmed[:0], s.confirmed[n:]...)
		l.r.machine.Confirmed(ticket)
	}
}
