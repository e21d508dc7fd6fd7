package cluster

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/cluster/envelope"
	"github.com/shardline/shardline/internal/core/cluster/placement"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/limits"
)

const (
	// maxQueued bounds the changes and the reads that wait. Senders repeat what is dropped.
	maxQueued = 2 * limits.Shards
	// entryBytes ends a batch of changes.
	entryBytes = 1 << 20
	// In a large cluster, versions are made and pushed less often.
	proposalGapPerMember, pushGapPerMember = 100 * time.Microsecond, time.Millisecond
	reinstateAfter                         = 2 * time.Second
	ticketLife                             = 5 * time.Second
)

// catalogLeadership is the catalog leader's duties: it orders changes, confirms reads, tells
// every member the news, and plans. It lives for one term, in memory only.
type catalogLeadership struct {
	// pausesSeen has when this leader first saw each timed pause.
	pausesSeen     map[timedPause]time.Duration
	c              *Cluster
	catalogReplica *catalogReplica
	term           uint64
	since          time.Duration

	// queued wait for proposed, the one entry in flight.
	queued, proposed []pendingChange
	// endedSpace is set if the last entry did.
	endedSpace bool
	choices    recentChoices
	joining    map[uint64]bool
	// spentTickets has the last one that each address can have got before a node there was let in.
	spentTickets map[string]time.Duration
	reads        []read
	ticket       uint64
	unconfirmed  bool // some read has no ticket yet

	members map[NodeID]*reportingMember
	groups  []groupReport
	// serial counts the leaderships learned.
	serial uint64

	pushed                 cursor
	pushedVersion          uint64
	nextProposal, nextPush time.Duration
	planner                planner
	// silent is news.Silent until nextSilent.
	silent     []byte
	nextSilent time.Duration

	// agreed is a cluster version that all members support, and raising one that is on its way through the log.
	agreed, raising uint32
}

// pendingChange is a change and, if someone waits for its result, the ask that brought it.
type pendingChange struct {
	change catalog.Change
	from   NodeID
	ask    *ask
}

type read struct {
	from   NodeID
	ask    *ask
	ticket uint64
}

// reportingMember is a member that has reported in this term.
type reportingMember struct {
	boot               uint64
	heard, steadySince time.Duration
	// backSince is its first report as a replaced member since its successor was last heard.
	backSince time.Duration
	// newSince is its first report as a newcomer, or zero if it is none.
	newSince time.Duration
	// shortSince is its first report of a disk that is short of room, or zero if it has room.
	shortSince time.Duration
	// sound is set if all its replicas vote and have their data.
	sound, diskFull, damaged, unstored bool
	room                               placement.Room
	crowds                             []topology.Crowd
	// isWilling is set if it can lead, and leads if it also does.
	isWilling, leads bool
	// supports and marked are cluster versions, from its last report.
	supports, marked uint32
	// version and cursor are as far as it has been told.
	version uint64
	cursor  cursor
	// awaitsRead is set from a report of an earlier version until the group has confirmed its leader.
	// Otherwise a clone that led the catalog in a rehearsal would pass that on to the originals.
	awaitsRead bool
}

type groupReport struct {
	leader       NodeID
	term, serial uint64
	load         float64
	bytes        int64
	isSpread     bool
	heard        time.Duration
	ledSince     time.Duration
	// pinnedUntil keeps the planner from moving the leader again. heir is where it last sent it.
	pinnedUntil time.Duration
	heir        NodeID
	// gathers is that of the last placement.Handover.
	gathers bool
	// The load has been near levelLoad since levelSince.
	levelLoad  float64
	levelSince time.Duration
	isLevel    bool
}

func newCatalogLeadership(k *catalogReplica, term uint64) *catalogLeadership {
	return &catalogLeadership{
		c: k.c, catalogReplica: k, term: term, since: k.c.awake, joining: map[uint64]bool{}, spentTickets: map[string]time.Duration{},
		members: map[NodeID]*reportingMember{}, groups: make([]groupReport, len(k.c.state.Groups)), choices: recentChoices{since: k.c.state.Version, lastSpace: k.c.state.LastSpace},
	}
}

func (o *catalogLeadership) enqueue(p pendingChange) bool {
	if len(o.queued) >= maxQueued {
		return false
	}
	o.queued = append(o.queued, p)
	return true
}

// admit lets a node join once it has shown, by returning a ticket, that it gets the
// mail for its address. So neither a late hello nor a wrong --advertise can replace a
// living member.
func (o *catalogLeadership) admit(fromAddr string, m *hello) {
	c, issued := o.c, time.Duration(m.Ticket)
	valid := issued > max(o.since, o.spentTickets[fromAddr]) && issued <= c.awake+1 && c.awake-issued < ticketLife && m.Member.Addr == fromAddr
	old := c.state.MemberAt(fromAddr)
	if old != nil && (NodeID(old.ID) == c.me.ID || c.peers.Get(NodeID(old.ID)).Addr == fromAddr && c.peers.Get(NodeID(old.ID)).Heard >= issued) {
		valid = false
	}
	switch {
	case c.state.FormerMember(m.Member.ID) != nil:
		c.gate.PostAt(fromAddr, envelope.News, c.newsSince(0))
	case old == nil && len(c.state.Members) >= limits.Nodes:
		c.gate.PostAt(fromAddr, envelope.Referral, &referral{Refusal: "it has the largest number of nodes already"})
	case !valid:
		c.gate.PostAt(fromAddr, envelope.Referral, &referral{Leader: c.me.Addr, Ticket: uint64(c.awake + 1)})
	case !o.joining[m.Member.ID]:
		o.spentTickets[fromAddr] = c.awake + 1
		o.joining[m.Member.ID] = o.enqueue(pendingChange{change: catalog.Change{Kind: catalog.Join, Member: &m.Member}})
	}
}

// asker is the node that made an ask which came from that one.
func (m *ask) asker(from NodeID) NodeID { return cmp.Or(NodeID(m.Origin), from) }

func (c *Cluster) onAsk(from NodeID, m *ask) {
	o := c.catalogLeadership()
	switch {
	case c.missedRebuild(m.asker(from), m.Version):
	case o == nil && NodeID(m.Origin) == from && c.catalogLeader() != 0:
		c.post(c.catalogLeader(), envelope.Ask, m)
	case o == nil:
		c.onWhoLeads(from, &whoLeads{Version: m.Version, Groups: []uint32{c.state.OwnGroup()}})
	case m.Change != nil && m.Change.Kind == catalog.Raise && c.version() < m.Change.ClusterVersion && !o.amendSettings():
	case m.Change != nil && m.Change.IsStepOfDrop() && m.Version > c.state.Version:
		// Either this node is about to have that version, and the ask is repeated, or the asker is a used clone.
	case m.Change.IsChoice() && o.isOvertaken(m):
		o.startRead(from, m) // The refusal carries news, which only a confirmed leader may give.
	case m.Change != nil:
		same := func(p pendingChange) bool {
			return p.ask != nil && p.ask.ID == m.ID && p.ask.asker(p.from) == m.asker(from)
		}
		if !slices.ContainsFunc(o.queued, same) && !slices.ContainsFunc(o.proposed, same) && !o.joinsQueuedEnd(from, m) {
			o.enqueue(pendingChange{*m.Change, from, m})
		}
	default:
		o.startRead(from, m)
	}
}

// joinsQueuedEnd reports whether an ask's drop or empty is queued already. A node that has given up its earlier ask
// keeps that one's place. Any other asker gets its answer by repeating the ask once the space has ended.
func (o *catalogLeadership) joinsQueuedEnd(from NodeID, m *ask) bool {
	i := slices.IndexFunc(o.queued, func(p pendingChange) bool {
		return p.change.Kind == m.Change.Kind && p.change.EndsSpace() && p.change.Space.ID == m.Change.Space.ID
	})
	if i < 0 {
		return false
	}
	if p := &o.queued[i]; p.ask != nil && p.ask.asker(p.from) == m.asker(from) && p.ask.ID < m.ID {
		p.from, p.ask = from, m
	}
	return true
}

// startRead takes nil for a member that is only to be told the news.
func (o *catalogLeadership) startRead(from NodeID, m *ask) {
	if m == nil || len(o.reads) < maxQueued {
		o.reads, o.unconfirmed = append(o.reads, read{from, m, o.ticket + 1}), true
	}
}

func (o *catalogLeadership) hear(from NodeID, m *report) {
	c := o.c
	a := o.members[from]
	if a == nil {
		a = &reportingMember{}
		o.members[from] = a
	}
	if a.boot != m.Boot || m.Unsteady || !o.isUp(from) {
		a.steadySince = c.env.Now()
	}
	a.isWilling = !m.Unsteady
	a.boot, a.heard, a.diskFull, a.version, a.cursor = m.Boot, c.awake, m.DiskFull, m.Version, m.Cursor
	if m.Version < c.state.Version && !a.awaitsRead {
		a.awaitsRead = true
		o.startRead(from, nil)
	}
	a.supports, a.marked, a.sound = m.Supports, m.Marked, (!m.Unsteady || m.OnlySlow) && !m.Damaged
	if a.newSince = cmp.Or(a.newSince, c.awake); !m.Newcomer {
		a.newSince = 0
	}
	for _, led := range m.LedGroups {
		o.noteLeader(from, led, slices.Contains(m.Spread, led.Group))
	}
	a.room, a.damaged, a.unstored = placement.Room{Spare: m.Spare, Reserve: m.Reserve}, m.Damaged, m.Unstored
	if a.shortSince = cmp.Or(a.shortSince, c.awake); !a.room.Short() {
		a.shortSince = 0
	}
	for _, size := range m.Sizes {
		if group := &o.groups[size.Group]; group.leader == from {
			group.bytes = size.Bytes
		}
	}
	for _, settle := range m.Settles {
		// A deposed leader's members may match the catalog's only because it has missed their changes.
		settles := c.state.AwaitsSettle(settle.Group) && c.state.Groups[settle.Group].Epoch == settle.Epoch && o.groups[settle.Group].leader == from
		if settle.Kind == catalog.Settle && settles || settle.Kind == catalog.Vacate && c.state.MayVacate(uint64(from)) {
			o.enqueue(pendingChange{change: settle})
		}
	}
	if listed, addr := c.state.Member(uint64(from)), c.addrOf(from); listed.Addr != addr || listed.Zone != m.Zone {
		o.enqueue(pendingChange{change: catalog.Change{Kind: catalog.Relocate, Member: &catalog.Member{ID: listed.ID, Addr: addr, Zone: m.Zone}}})
	}
	o.hearClients(a, m)
	o.considerReinstating(from, a)
	o.tell(from, a)
}

// considerReinstating handles a folder that is back at its address before an empty one had
// taken over from it. The successor can then never finish, and this one has the data.
func (o *catalogLeadership) considerReinstating(id NodeID, a *reportingMember) {
	c, member := o.c, o.c.state.Member(uint64(id))
	successor := c.state.MemberAt(member.Addr)
	if member.State != catalog.Replaced || successor == nil || NodeID(successor.ID) == c.me.ID {
		a.backSince = 0
		return
	}
	// One report may be a straggler from its former life.
	if a.backSince <= c.peers.Get(NodeID(successor.ID)).Heard {
		a.backSince = c.awake
	} else if c.awake-a.backSince >= reinstateAfter {
		o.enqueue(pendingChange{change: catalog.Change{Kind: catalog.Reinstate, Member: &catalog.Member{ID: member.ID}}})
	}
}

func (o *catalogLeadership) isUp(id NodeID) bool {
	a := o.members[id]
	return a != nil && o.c.awake-a.heard < missedReports*o.c.reportGap() && !o.c.peers.IsDown(id)
}

func (o *catalogLeadership) noteLeader(node NodeID, led ledGroup, isSpread bool) {
	group := &o.groups[led.Group]
	if led.Term < group.term {
		return
	}
	if led.Term > group.term {
		o.serial++
		group.leader, group.term, group.serial, group.ledSince = node, led.Term, o.serial, o.c.env.Now()
		if node == group.heir && group.isBusy() && !group.gathers {
			group.pinnedUntil = o.c.env.Now() + busyPinTime
		}
		group.heir = 0
	}
	group.heard = o.c.awake
	if led.Load >= 0 {
		group.isSpread = isSpread
		group.noteLoad(float64(led.Load), o.c.awake)
	}
}

// tell sends a member what it has not been told.
func (o *catalogLeadership) tell(id NodeID, a *reportingMember) {
	if a.awaitsRead {
		return
	}
	m := o.c.newsSince(a.version)
	m.Mark, m.Silent, m.Whole = o.agreed, o.silentShards(), a.newSince != 0 && o.isWholeSince(a.newSince)
	m.Cursor = (cursor{o.term, o.serial})
	if a.cursor.Term == o.term {
		m.Since = a.cursor
	}
	for number := 0; m.Since != m.Cursor && number < len(o.groups); number++ {
		if group := &o.groups[number]; group.serial > m.Since.Serial {
			m.Leaders = append(m.Leaders, leadership{uint32(number), group.term, uint64(group.leader)})
		}
	}
	a.version, a.cursor = m.Version, m.Cursor
	o.c.post(id, envelope.News, m)
}

func (o *catalogLeadership) flush() {
	c := o.c
	if o.unconfirmed {
		o.ticket++
		o.unconfirmed = false
		o.catalogReplica.group.Confirm(o.ticket)
	}
	if len(o.queued) > 0 && len(o.proposed) == 0 && c.awake+time.Millisecond >= o.nextProposal {
		o.propose()
	}
	latest := cursor{o.term, o.serial}
	if (o.pushed != latest || o.pushedVersion != c.state.Version) && c.awake+pushGapPerMember*8 >= o.nextPush {
		o.pushed, o.pushedVersion, o.nextPush = latest, c.state.Version, c.awake+c.scaled(0, pushGapPerMember)
		for _, member := range c.state.Members {
			id := NodeID(member.ID)
			if a := o.members[id]; o.isUp(id) && (a.cursor != latest || a.version < c.state.Version) {
				o.tell(id, a)
			}
		}
	}
}

// propose offers the next entry. No other is in flight, so the entry is applied to the node's own copy.
func (o *catalogLeadership) propose() {
	state := o.c.state
	o.queued = slices.DeleteFunc(o.queued, func(p pendingChange) bool { return state.Outdates(&p.change) })
	if len(o.queued) == 0 {
		return
	}
	if o.endedSpace {
		o.putEndsLast()
	}
	count := o.nextBatch()
	var changes []catalog.Change
	for _, p := range o.queued[:count] {
		changes = append(changes, state.Dated(p.change, o.c.env.Wall()))
	}
	changes = append(changes, state.LineageChanges(&changes[0])...)
	if o.catalogReplica.propose(changes) {
		o.endedSpace = o.needsOwnEntry(&changes[0])
		o.proposed, o.queued = o.queued[:count:count], o.queued[count:]
		o.nextProposal = o.c.awake + o.c.scaled(0, proposalGapPerMember)
	}
}

// needsOwnEntry is false for the repeat of a drop or an empty, which finds its ID retired.
func (o *catalogLeadership) needsOwnEntry(change *catalog.Change) bool {
	return change.EndsSpace() && !o.c.View().WasSpace(change.Space.ID)
}

// putEndsLast lets the other changes pass, so that they never wait for a long row of drops.
func (o *catalogLeadership) putEndsLast() {
	var others, ends []pendingChange
	for _, p := range o.queued {
		if o.needsOwnEntry(&p.change) {
			ends = append(ends, p)
		} else {
			others = append(others, p)
		}
	}
	o.queued = slices.Concat(others, ends)
}

// nextBatch counts the queued changes that may share an entry.
func (o *catalogLeadership) nextBatch() (count int) {
	for size := 0; count < len(o.queued) && size < entryBytes && !o.needsOwnEntry(&o.queued[count].change); count++ {
		size += o.queued[count].change.Msgsize()
	}
	return max(count, 1)
}

// applied answers for the entry in flight. A leader applies no other.
func (o *catalogLeadership) applied(results []catalog.Result) {
	c := o.c
	for i, p := range o.proposed {
		if kind := p.change.Kind; kind == catalog.Join || kind == catalog.Drain || kind == catalog.Remove {
			o.planner.awaitMembers(c.env.Now())
		}
		if p.change.Kind == catalog.Join {
			delete(o.joining, p.change.Member.ID)
			c.log.Info("a node joined", "addr", p.change.Member.Addr)
			c.offerNews(NodeID(p.change.Member.ID), 0)
		}
		o.choices.noteBirth(c.state.Version, results[i].Space)
		if p.ask == nil {
			continue
		}
		if p.change.IsChoice() {
			o.choices.note(c.state.Version, p.ask.Change)
		}
		m := &answer{ID: p.ask.ID, Origin: p.ask.Origin, News: *c.newsSince(p.ask.Version), Space: results[i].Space}
		if err := results[i].Err; err != nil {
			m.Code, m.Message = string(err.Code), err.Message
		}
		c.post(p.from, envelope.Answer, m)
	}
	o.proposed = nil
}

func (o *catalogLeadership) confirmed(ticket uint64) {
	for len(o.reads) > 0 && o.reads[0].ticket <= ticket {
		r := o.reads[0]
		o.reads = o.reads[1:]
		if r.ask != nil {
			m := &answer{ID: r.ask.ID, Origin: r.ask.Origin, News: *o.c.newsSince(r.ask.Version)}
			if r.ask.Change != nil {
				refusal := o.refusalOf(r.ask)
				if refusal == nil {
					continue
				}
				m.Code, m.Message = string(refusal.Code), refusal.Message
			}
			o.c.post(r.from, envelope.Answer, m)
		} else if a := o.members[r.from]; a != nil {
			a.awaitsRead = false
			o.tell(r.from, a)
		}
	}
}
