package consensus

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/wal"
)

// Raft assumes that a disk never goes back in time. One that does makes its replica
// forget votes and acknowledgements that others still count on. So unless the log's
// mirror shows that only the process was restarted, a replica does not start Raft until
// its peers have told it the most that it can have promised (models/vouch.pml):
//
//   - If every other voter answers, then whoever holds a forgotten vote or
//     acknowledgement has answered, with a term and a log that cover it.
//   - Otherwise it needs enough answers to overlap every majority that it was part of.
//     A silent voter may still hold a forgotten promise and be completing its majority,
//     in a term at most one above the highest answered, because nobody runs for a term
//     until a majority has reached the one before. So the replica has the others move to
//     that term, the fence, and asks again. Whatever that voter completes is then in an answer.
//
// It then starts in the highest term answered, with that term's vote spent. Until
// its own log is as up to date as the best one answered, the floor, it does not run for
// leader and backs no candidate below the floor. Replicas in doubt answer too, which
// is how a whole cluster returns after a power cut. The rule holds as long as no other
// disk of the group has gone back in time meanwhile.
//
// An old disk may also hold an old membership, so answers carry theirs. The rule must be
// met for the newest one known to be committed, and for any later one in somebody's log.
// A node that has never had its replica, or has forgotten it, gives an empty answer. That
// counts only when all have answered, since it cannot be fenced.
// A sole voter has nobody to ask. It trusts its disk unless the mirror says it is older.

// A replica's doubt is kept in the log until it has reached its floor, so that a
// restart does not end it.
const (
	trusted      = uint8(wal.Current)
	doubtUnknown = uint8(wal.Unknown)
	doubtOlder   = uint8(wal.Older)
)

const (
	// askTicks doubles with each repeat, up to maxBackoff times.
	askTicks = 4
	// fenceTicks is how long to wait for a silent voter on a reachable node, since a
	// fence costs an election.
	fenceTicks = 50
)

type vouching struct {
	r *replica
	// token tells this round's answers from earlier ones. fence is zero in the first round.
	token, fence uint64
	answers      map[uint64]answer
	// memberships are the newest one committed, and then those in some log after it.
	memberships        []Membership
	ticks, wait, tries int
}

type answer struct {
	term        uint64
	last        entryID
	memberships []Membership
}

func (a answer) empty() bool { return a.term == 0 }

// Unvouched counts the replicas that hold back because the disk may be older. It
// is briefly above zero after a reboot and for new replicas. If it stays so, another
// replica is missing, and the remedy is that node's return or Vouch.
func (h *Host) Unvouched() int { return h.unvouched }

// Vouch is the operator's word that this node's disk has not gone back in time.
func (h *Host) Vouch() {
	for _, r := range h.inOrder() {
		if r.state.Doubt == trusted || r.raft == nil && r.vouching == nil {
			continue
		}
		r.advance()
		r.floor = entryID{term: 1}
		r.saveState()
		if r.vouching != nil {
			r.vouching = nil
			r.begin()
		}
	}
}

func (r *replica) seekVouchers() {
	v := &vouching{r: r, memberships: r.knownMemberships()}
	r.vouching = v
	r.keepTicking()
	v.startRound(0)
	v.decide()
}

// recheckFloor asks everyone again while there is no leader, because the log that set
// the floor may be gone, and then no candidate would ever reach it.
func (r *replica) recheckFloor() {
	if r.floor == (entryID{}) {
		return
	}
	if r.recheck == nil {
		r.recheck = &vouching{r: r, memberships: r.knownMemberships()}
		r.recheck.startRound(0)
	} else {
		r.recheck.ask()
	}
}

// knownMemberships returns the last one committed, and one for each change after it in the log.
func (r *replica) knownMemberships() []Membership {
	known := []Membership{r.members}
	for _, c := range r.log.changes {
		if next, id := known[len(known)-1].with(c); c.index <= r.state.Commit {
			known[0] = next
		} else if id != 0 {
			known = append(known, next)
		}
	}
	return known
}

func (v *vouching) startRound(fence uint64) {
	v.token, v.fence, v.answers, v.tries = v.r.host.env.Random(), fence, map[uint64]answer{}, 0
	v.ask()
}

// ask repeats the question, also to those that have answered: they may since have
// learnt of a newer membership. So may a leader that is in none of the known ones.
func (v *vouching) ask() {
	r := v.r
	v.wait = askTicks << min(v.tries, maxBackoff)
	v.tries++
	members := []Member{r.stranger}
	for _, membership := range v.memberships {
		members = append(members, membership.Members...)
	}
	asked := []uint64{0, r.id}
	for _, m := range members {
		if !m.Learner && !slices.Contains(asked, m.ID) {
			asked = append(asked, m.ID)
			r.host.send(m.Node, message{kind: msgAsk, group: r.group, from: r.id, to: m.ID, term: v.fence, token: v.token})
		}
	}
}

func (v *vouching) answered(m Member) bool {
	_, ok := v.answers[m.ID]
	return ok
}

func (v *vouching) answeredInFull(m Member) bool { return !v.answers[m.ID].empty() }

func (v *vouching) tick() {
	v.ticks++
	if v.wait--; v.wait <= 0 {
		v.ask()
		v.decide()
	}
}

// answer tells a replica in doubt how far this one has got. It waits until that is
// durable, so that no floor is set by entries that a crash could take back.
func (r *replica) answer(to NodeID, ask *message) {
	r.raiseTerm(ask.term)
	if l := r.leadership; l != nil {
		if f := l.follower(ask.from); f != nil {
			f.applied = 0
			l.beatSoon()
		}
	}
	reply, last := ask.reply(msgAnswer), r.log.last()
	reply.term, reply.logTerm, reply.index = r.state.Term, last.term, last.index
	reply.body, _ = json.Marshal(r.knownMemberships()) // It holds only numbers and booleans.
	r.host.whenDurable(r.written, func() { r.host.send(to, reply) })
}

func (v *vouching) receive(m *message) {
	if m.token != v.token {
		return
	}
	a := answer{term: m.term, last: entryID{m.logTerm, m.index}}
	if !a.empty() && json.Unmarshal(m.body, &a.memberships) != nil {
		return
	}
	v.answers[m.from] = a
	before := v.memberships[0].Index
	v.gatherMemberships()
	if v.memberships[0].Index > before {
		v.wait = 0
	}
	if v.r.removedIn(v.memberships[0]) {
		v.r.remove()
		return
	}
	v.decide()
}

// gatherMemberships finds the newest committed membership, and those that may yet
// follow it. Changes in a log that lacks the newest one can never be committed.
func (v *vouching) gatherMemberships() {
	logs := [][]Membership{v.r.knownMemberships()}
	for _, id := range slices.Sorted(maps.Keys(v.answers)) {
		logs = append(logs, v.answers[id].memberships)
	}
	newest := v.memberships[0]
	for _, known := range logs {
		if len(known) > 0 && known[0].Index > newest.Index {
			newest = known[0]
		}
	}
	v.memberships = []Membership{newest}
	for _, known := range logs {
		if i := slices.IndexFunc(known, func(m Membership) bool {
			return m.Index == newest.Index && slices.Equal(m.Members, newest.Members)
		}); i >= 0 {
			v.memberships = append(v.memberships, known[i+1:]...)
		}
	}
}

func (v *vouching) decide() {
	r := v.r
	needsFence, mayAnswer := false, false
	for _, membership := range v.memberships {
		self, isMember := membership.byID(r.id)
		votes := isMember && !self.Learner
		voters := membership.voters()
		switch {
		case votes && voters == 1:
			if r.state.Doubt == doubtOlder {
				return
			}
		case votes && membership.countVoters(v.answered) == voters-1:
		case membership.countVoters(v.answeredInFull) < (voters+1)/2:
			return
		case votes:
			needsFence = true
			mayAnswer = mayAnswer || 0 < membership.countVoters(func(m Member) bool {
				return m.ID != r.id && !v.answered(m) && !r.host.unreachable[m.Node]
			})
		}
	}
	term, floor := r.state.Term, r.log.last()
	for _, a := range v.answers {
		if term = max(term, a.term); a.last.compare(floor) > 0 {
			floor = a.last
		}
	}
	if v == r.recheck {
		if !needsFence && floor.compare(r.floor) < 0 {
			r.floor = floor
			r.saveState()
		}
		return
	}
	if needsFence && v.fence == 0 {
		if !mayAnswer || v.ticks >= fenceTicks {
			v.startRound(term + 1)
		}
		return
	}
	if term > r.state.Term || r.state.Vote == 0 {
		r.state.Term, r.state.Vote = term, r.id
	}
	r.vouching, r.floor = nil, floor
	r.saveState()
	r.begin()
}

// clearDoubtAtFloor ends the doubt in the same write as the entries that justify it.
func (r *replica) clearDoubtAtFloor() {
	if r.floor != (entryID{}) && r.log.last().compare(r.floor) >= 0 {
		r.floor, r.recheck, r.state.Doubt = entryID{}, nil, trusted
		r.host.unvouched--
	}
}
