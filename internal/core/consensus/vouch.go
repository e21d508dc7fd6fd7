package consensus

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/shardline/shardline/internal/core/wal"
)

// Raft assumes that a disk never goes back in time. One that does makes its replica
// forget votes and acknowledgements that others still count on. So unless the log's
// mirror shows that only the process was restarted, a replica does not start Raft until
// its peers have told it the most that it can have promised (models/vouch.pml). Other
// disks may have gone back too, as long as every majority keeps a sound one.
//
// It needs a sound disk's answer from every majority that it was part of. So either all
// other voters answer, which is how a whole cluster returns after a power cut, or a majority
// that are not in doubt themselves. Half would not do: it misses what the membership before committed.
// But after a promotion, joint or not, a majority of the voters before it does, since that meets every majority of
// both. So a move survives the loss of the old or the new voter together with the other's reboot.
//
// No length of silence stands for an answer, since the silent voter may be only cut off, and hold the one sound copy.
//
// Whoever holds a forgotten promise may still be completing its majority, after the rest
// have answered. Its own answer covers that, unless it is silent, has been removed, or has
// since forgotten too. Its term is then at most one above the highest answered, because nobody
// runs for a term until a majority has reached the one before. So the replica has the others
// move to that term, the fence, and asks again. Whatever was completed is then in an answer.
//
// It then starts in the highest term answered, with that term's vote spent. Until
// its own log is as up to date as the best one answered, the floor, it does not run for
// leader and backs no candidate below the floor.
//
// An old disk may also hold an old membership, so answers carry theirs, and learners are
// asked too (models/vouch_members.pml). The rule must be met for the newest one known to be
// committed, and for any later one in somebody's log. Whoever tells of a membership
// also raises the floor to it, which stands for all that earlier voters committed.
//
// Answers that may come of a used clone vouch for nobody (disputes.go).
//
// A node that has never had its replica, or has forgotten it, gives an empty answer, which
// counts as one in doubt. A sole voter has nobody to ask. It trusts its disk unless the
// mirror says it is older, or it has been superseded (starts.go), or a recovery has founded its group (refound.go).

// A replica's doubt is kept in the log until it has reached its floor, so that a
// restart does not end it.
const (
	trusted      = uint8(wal.Current)
	doubtUnknown = uint8(wal.Unknown)
	doubtOlder   = uint8(wal.Older)
)

const (
	// fenceTicks is how long to wait for a silent voter on a reachable node, since a
	// fence costs an election.
	fenceTicks = 50
	// oneBadDiskVoters is the most voters among which no second disk may go back in time.
	oneBadDiskVoters = 3
)

type vouching struct {
	// Each round has a token of its own. fence is zero in the first.
	poll
	fence uint64
	// memberships are the newest one committed, and then those in some log after it.
	memberships []Membership
	ticks       int
	// disputed is set if the answers were enough, but showed a dispute.
	disputed bool
}

// Unvouched counts the replicas that hold back because the disk may be older. It
// is briefly above zero after a reboot and for new replicas. If it stays so, another
// replica is missing, and the remedy is that node's return or Vouch.
func (h *Host) Unvouched() int { return h.unvouched }

// AcceptedByPeers reports whether the node has replicas, and none of them still waits for answers.
func (h *Host) AcceptedByPeers() bool {
	return len(h.replicas) > 0 && !slices.ContainsFunc(h.inOrder(), func(r *replica) bool { return r.vouching != nil })
}

// KnownOlder counts the lost replicas, and those of the unvouched ones whose disk is known to have
// gone back in time, to be damaged or to be a superseded copy.
func (h *Host) KnownOlder() (count int) {
	count = len(h.lost)
	for _, r := range h.replicas {
		if r.isKnownOlder() {
			count++
		}
	}
	return count
}

// Vouch is the operator's word that this node's disk has not gone back in time. The operator may be mistaken, so it stands
// only for the voters that are missing. What the others have answered still sets the floor.
func (h *Host) Vouch() {
	for _, r := range h.inOrder() {
		if !r.takesOperatorsWord() {
			continue
		}
		r.advance()
		r.floor = cmp.Or(r.vouching, r.recheck).floorOfThoseHeard()
		r.saveState()
		if r.vouching != nil {
			r.vouching = nil
			r.begin()
		}
	}
}

// floorOfThoseHeard leaves out the nodes that have gone since they answered, and all if a used clone may be among them. v may be nil.
func (v *vouching) floorOfThoseHeard() entryID {
	floor := entryID{term: 1}
	if v == nil || v.dispute(v.accounts()) != nil {
		return floor
	}
	for _, a := range v.answers {
		if !v.r.host.unreachable[a.node] && a.last.compare(floor) > 0 {
			floor = a.last
		}
	}
	return floor
}

func (r *replica) takesOperatorsWord() bool {
	return r.state.Doubt != trusted && (r.raft != nil || r.vouching != nil)
}

func (r *replica) newVouching() *vouching {
	return &vouching{poll: poll{r: r}, memberships: r.knownMemberships()}
}

// isKnownOlder reports whether the disk has surely gone back in time, is damaged, or is a superseded copy.
func (r *replica) isKnownOlder() bool {
	return r.state.Doubt == doubtOlder || r.state.Doubt != trusted && r.host.starts.mending
}

func (r *replica) seekVouchers() {
	v := r.newVouching()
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
		r.recheck = r.newVouching()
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
// learnt of a newer membership. So may a learner, or a leader that is in none of the known ones.
func (v *vouching) ask() {
	r := v.r
	v.backOff()
	members := []Member{r.stranger}
	for _, membership := range v.memberships {
		members = append(members, membership.Members...)
	}
	asked := []uint64{0, r.id}
	for _, m := range members {
		// A node that is asked for a replica deletes any earlier one, so the ID must be committed.
		committed := !m.Learner || m.ID <= v.memberships[0].Index
		if committed && !slices.Contains(asked, m.ID) {
			asked = append(asked, m.ID)
			v.sendAsk(m, v.fence)
		}
	}
}

func (v *vouching) tick() {
	v.ticks++
	if v.due() {
		v.ask()
		v.decide()
	}
}

// answer tells a replica in doubt how far this one has got. It waits until that is
// durable, so that no floor is set by entries that a crash could take back. The asker's start
// must be durable too, so that no crash lets an earlier one back in.
func (r *replica) answer(to NodeID, ask *message) {
	r.advance()
	deposed := ask.term > r.state.Term && r.role != raft.StateFollower
	r.raiseTerm(ask.term)
	if deposed {
		r.campaign()
	}
	if l := r.leadership; l != nil {
		if f := l.follower(ask.from); f != nil {
			f.applied = 0
			l.beatSoon()
		}
	} else if r.leader != 0 {
		r.speakUp() // A rejoiner counts on this leader, whose replica may be gone from a node that is still there.
	}
	reply, known := ask.reply(msgAnswer), r.knownMemberships()
	reply.term, reply.flag, reply.commit = r.state.Term, r.state.Doubt == trusted, r.leader
	if r.leader == 0 && r.members.majority(func(m Member) bool { return m.Node != to && !r.host.unreachable[m.Node] }) {
		reply.commit = leaderToCome
	}
	last := r.log.last()
	if !r.members.votes(r.id) && !known[0].votes(r.id) {
		// A learner cannot run for leader, so nobody might ever reach its uncommitted entries. No
		// commit counts on them either: it hears of its promotion with the first entry that does.
		last = entryID{r.log.term(r.state.Commit), r.state.Commit}
	}
	reply.logTerm, reply.index = last.term, last.index
	reply.past = r.past(to).encode()
	reply.body, _ = json.Marshal(known) // It holds only numbers and booleans.
	r.host.whenDurable(max(r.written, r.host.starts.written), func() { r.host.send(to, reply) })
}

// answerEmpty is for an ask of a replica that this node does not have.
func (h *Host) answerEmpty(to NodeID, ask *message) {
	reply := ask.reply(msgAnswer)
	reply.past = h.barePast()
	h.send(to, reply)
}

func (v *vouching) receive(from NodeID, m *message, p past) {
	if m.token != v.token {
		return
	}
	a := readAnswer(from, m, p)
	if len(m.body) > 0 && json.Unmarshal(m.body, &a.memberships) != nil {
		return
	}
	if LossBetween(a.last.term, v.r.commitTerm()) {
		a.memberships = nil // They are older than this replica's, or of the lost time.
	}
	v.answers[m.from] = a
	if h := v.r.host; h.starts.ancestry.lacks(a.witnessed[h.config.Self]) && !h.beginMending() {
		return
	}
	before := v.memberships[0].Index
	v.gatherMemberships()
	if v.memberships[0].Index > before {
		v.wait = 0
	}
	v.decide()
}

// accounts returns this replica's account of itself, and then the answers.
func (v *vouching) accounts() []answer {
	r := v.r
	accounts := []answer{{node: r.host.config.Self, term: r.state.Term, last: r.log.last(), memberships: r.knownMemberships(), past: r.past(r.host.config.Self)}}
	for _, id := range slices.Sorted(maps.Keys(v.answers)) {
		accounts = append(accounts, v.answers[id])
	}
	return accounts
}

// gatherMemberships finds the newest committed membership, and those that may yet
// follow it. Changes in a log that lacks the newest one can never be committed.
// What earlier answers told is dropped, since they no longer count towards the floor.
func (v *vouching) gatherMemberships() {
	accounts := v.accounts()
	newest := accounts[0].memberships[0]
	for _, a := range accounts {
		if len(a.memberships) > 0 && a.memberships[0].Index > newest.Index {
			newest = a.memberships[0]
		}
	}
	v.memberships = []Membership{newest}
	for _, a := range accounts {
		if i := slices.IndexFunc(a.memberships, func(m Membership) bool {
			return m.Index == newest.Index && slices.Equal(m.Members, newest.Members)
		}); i >= 0 {
			v.memberships = append(v.memberships, a.memberships[i+1:]...)
		}
	}
}

// silent reports whether m is another replica that has not answered.
func (v *vouching) silent(m Member) bool {
	_, answered := v.answers[m.ID]
	return !answered && m.ID != v.r.id
}

// weigh reports whether the answers are enough for one membership, and whether they
// count only after a fence.
func (v *vouching) weigh(membership Membership) (enough, needsFence bool) {
	r := v.r
	voters, silent := membership.voters(), membership.countVoters(v.silent)
	sound := membership.countVoters(func(m Member) bool { return v.answers[m.ID].sound })
	votedBefore := func(m Member) bool { return m.ID != membership.Promoted && !m.Incoming }
	soundBefore := membership.countVoters(func(m Member) bool { return v.answers[m.ID].sound && votedBefore(m) })
	enough = silent == 0 || sound > voters/2 || soundBefore > membership.countVoters(votedBefore)/2
	switch {
	case !membership.votes(r.id):
		return enough, false
	case voters == 1:
		return r.state.Doubt != doubtOlder && !r.mayBeFormerSource(), false
	}
	mayHaveForgotten := voters > oneBadDiskVoters && sound < voters-1
	mayBeRemoved := v.memberships[0].Index > r.members.Index
	return enough, silent > 0 || mayHaveForgotten || mayBeRemoved
}

// expectsMore reports whether a voter on a reachable node has yet to answer.
func (v *vouching) expectsMore() bool {
	return slices.ContainsFunc(v.memberships, func(membership Membership) bool {
		return membership.countVoters(func(m Member) bool { return v.silent(m) && !v.r.host.unreachable[m.Node] }) > 0
	})
}

func (v *vouching) decide() {
	r, unfenced := v.r, false
	if r.removedIn(v.memberships[0]) {
		if v.believesRemoval() {
			r.remove()
		}
		return
	}
	for _, membership := range v.memberships {
		enough, needsFence := v.weigh(membership)
		if !enough {
			return
		}
		unfenced = unfenced || needsFence && v.fence == 0
	}
	accounts := v.accounts()
	if v.disputed = v != r.recheck && v.dispute(accounts) != nil; v.disputed {
		return
	}
	term, floor := v.fence, entryID{}
	for _, a := range accounts {
		term = max(term, a.term)
		if a.last.compare(floor) > 0 {
			floor = a.last
		}
	}
	switch {
	case v == r.recheck && floor.compare(r.floor) >= 0:
	case unfenced:
		if v == r.recheck || !v.expectsMore() || v.ticks >= fenceTicks {
			v.startRound(term + 1)
		}
	case v == r.recheck:
		r.floor = floor
		r.saveState()
	default:
		r.endVouching(term, floor)
	}
}

func (r *replica) endVouching(term uint64, floor entryID) {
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
