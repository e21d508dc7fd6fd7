package cluster

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/cluster/envelope"
	"github.com/shardline/shardline/internal/core/cluster/folder"
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/wire"
)

const (
	// Members report every reportGap, or more slowly if the catalog's leader would
	// then hear more than one report in reportGapPerMember.
	reportGap, reportGapPerMember = 500 * time.Millisecond, 2 * time.Millisecond
	// missedReports of silence make a member down, for planning.
	missedReports = 4
	pullGap       = 100 * time.Millisecond
	// historyEntries and historyBytes bound the entries kept for copies that lag.
	historyEntries, historyBytes = 512, 1 << 20
	// farewellTime lets a removed node answer the command that removed it.
	farewellTime = 250 * time.Millisecond
	saveRetryGap = time.Second
)

// ErrRemoved is the Err of a node that has left its cluster for good.
var ErrRemoved = errors.New("this node was removed from its cluster; to add it again, start it from an empty folder")

// catalogCopy keeps Cluster.state current, in memory and on disk. News comes from the
// catalog's leader, or while that is down, from any member that is ahead.
type catalogCopy struct {
	// history holds the entries that led to the latest version, oldest first.
	history      [][]byte
	historyBytes int
	encoded      []byte // the latest version, if it has been asked for
	// unapplied is set until the local replicas have been told of the latest version.
	unapplied bool
	// accepted is set once mayPassOn has held.
	accepted bool

	saved    uint64
	saving   bool
	nextSave time.Duration
	// paidAt is when the saves so far will have been within their steady rate.
	paidAt time.Duration
	// mark is the cluster version that the folder is to be marked with, ahead of a raise.
	mark uint32

	// leaveAt is when to stop, once the node has been removed.
	leaveAt time.Duration

	cursor cursor
	// toldAt is when the catalog's leader was last heard, and freshAt when it last had this version.
	toldAt, freshAt time.Duration
	// urgent brings the next report forward.
	urgent               bool
	lastReport, nextPull time.Duration
	reportedTo           NodeID
	nextSource           int
	// nextCall is when the members that may be down are called again.
	nextCall time.Duration
}

// adopt makes state the latest version. It may be called from inside the Host.
func (c *Cluster) adopt(state *catalog.State) {
	state = c.underOwnID(state)
	if state.Member(uint64(c.me.ID)) == nil {
		if former := state.FormerMember(uint64(c.me.ID)); former == nil || former.State != catalog.Removed {
			c.me.Remember(state)
			c.condemn(folder.ErrForgotten)
			return
		}
		c.copy.leaveAt = cmp.Or(c.copy.leaveAt, c.awake+farewellTime)
	}
	if c.state == nil {
		c.leaders.open(len(state.Groups))
	} else {
		logChanges(c.log, c.state, state)
	}
	c.state, c.copy.encoded, c.copy.unapplied = state, nil, true
	if c.config.NoteLastSpace != nil {
		c.config.NoteLastSpace(state.LastSpace)
	}
	c.view.Store(topology.NewView(state))
	c.peers.Adopt(state, c.View())
}

// advance adopts state if it is news. entries are the last of those that made it.
func (c *Cluster) advance(state *catalog.State, entries [][]byte) {
	if state.Version <= c.state.Version || c.err != nil {
		return
	}
	if c.leftOutOfRebuild(state) {
		c.askToStay(state)
		return
	}
	if state.Version != c.state.Version+uint64(len(entries)) {
		c.copy.history, c.copy.historyBytes = nil, 0
	}
	for _, entry := range entries {
		c.copy.history, c.copy.historyBytes = append(c.copy.history, entry), c.copy.historyBytes+len(entry)
	}
	for len(c.copy.history) > historyEntries || c.copy.historyBytes > historyBytes {
		c.copy.history, c.copy.historyBytes = c.copy.history[1:], c.copy.historyBytes-len(c.copy.history[0])
	}
	c.adopt(state)
}

func (c *Cluster) encodedState() []byte {
	if c.copy.encoded == nil {
		c.copy.encoded = wire.Append(nil, c.state)
	}
	return c.copy.encoded
}

// newsSince returns what a copy at version lacks.
func (c *Cluster) newsSince(version uint64) *news {
	m := &news{Version: c.state.Version}
	switch behind := int(c.state.Version - version); {
	case version >= c.state.Version:
	case version > 0 && behind <= len(c.copy.history):
		m.Entries = c.copy.history[len(c.copy.history)-behind:]
	default:
		m.State, m.Ancestors = c.encodedState(), c.ancestors()
	}
	return m
}

// mayPassOn reports whether this node's copy is known to be of the cluster's history. The one that it started with may be
// a used clone's, and news of it would delete spaces. Peers that can show up a clone never answer its replicas (consensus/forks.go).
func (c *Cluster) mayPassOn() bool {
	c.copy.accepted = c.copy.accepted || c.joinedAt != 0 || c.copy.freshAt != 0 || c.catalogLeadership() != nil || c.host.AcceptedByPeers()
	return c.copy.accepted
}

// offerNews holds back in a dispute too, since this node may be a clone that has run on since its rehearsal.
func (c *Cluster) offerNews(to NodeID, version uint64) {
	if version < c.state.Version && c.mayPassOn() && !c.host.MayDispute(to) {
		c.post(to, envelope.News, c.newsSince(version))
	}
}

// screenNews takes the catalog from another member than its leader only while that leader is down. Any
// member may be a used clone, and only the leader has its group confirm that it is none (catalogLeadership.hear).
func (c *Cluster) screenNews(m *news) {
	if m.Cursor.Term != 0 {
		c.copy.toldAt = c.awake
	}
	isHearsay := m.Cursor.Term == 0 && m.Version > c.state.Version && catalog.Base(m.Version) <= c.state.Version
	if !isHearsay || c.awake-c.copy.toldAt >= missedReports*c.reportGap() {
		c.onNews(m)
	}
}

func (c *Cluster) onNews(m *news) {
	if err := c.catchUp(m); err != nil {
		c.log.Warn("dropped news of the catalog", "error", err)
		return
	}
	c.learnLeaders(m.Leaders)
	c.relocateClients(m.Relocations)
	c.copy.mark = max(c.copy.mark, min(m.Mark, c.supports()))
	if m.Cursor.Term == 0 {
		return
	}
	c.leaders.check.silent.SetBytes(m.Silent)
	c.readiness.sawWhole = c.readiness.sawWhole || m.Whole
	if m.Since == c.copy.cursor || m.Since == (cursor{}) {
		c.copy.cursor = m.Cursor
	}
	if m.Version == c.state.Version {
		c.copy.freshAt = c.awake
	}
	c.copy.urgent = c.copy.urgent || m.Version > c.state.Version
}

func (c *Cluster) catchUp(m *news) error {
	behind := int(m.Version - c.state.Version)
	switch {
	case m.Version <= c.state.Version:
	case len(m.State) > 0:
		state, err := catalog.Decode(m.State)
		if err != nil {
			return err
		}
		c.advance(state, nil)
	case behind <= len(m.Entries):
		state, entries := c.state, m.Entries[len(m.Entries)-behind:]
		for _, data := range entries {
			var entry catalog.Entry
			if _, err := entry.UnmarshalMsg(data); err != nil {
				return err
			}
			state, _ = state.Apply(entry.Changes)
		}
		c.advance(state, entries)
	}
	return nil
}

// notePeerVersion pulls from a peer that is ahead, if the catalog's leader is not
// keeping this node informed.
func (c *Cluster) notePeerVersion(from NodeID, version uint64) {
	if !c.missedRebuild(from, version) && version > c.state.Version && c.awake >= c.copy.nextPull && c.outOfTouch() {
		c.copy.nextPull = c.awake + pullGap
		c.post(from, envelope.Pull, &pull{c.state.Version})
	}
}

func (c *Cluster) reportGap() time.Duration { return c.scaled(reportGap, reportGapPerMember) }

func (c *Cluster) outOfTouch() bool {
	return c.copy.freshAt == 0 || c.awake-c.copy.freshAt > c.reportGap()*3/2
}

func (c *Cluster) tickNews() {
	if c.copy.leaveAt != 0 && c.awake >= c.copy.leaveAt {
		c.err = ErrRemoved
		return
	}
	c.saveCopy()
	c.callAbsent()
	leader, gap := c.catalogLeader(), c.reportGap()
	if c.copy.urgent || leader != c.copy.reportedTo {
		gap /= 16
	} else if c.outOfTouch() {
		gap /= 2
	}
	if c.env.Now()-c.copy.lastReport < gap {
		return
	}
	if c.outOfTouch() && (leader == 0 || leader == c.copy.reportedTo) {
		c.Refresh(c.state.OwnGroup())
		c.pullFromAnyone()
	}
	c.copy.lastReport, c.copy.reportedTo, c.copy.urgent = c.env.Now(), leader, false
	if leader != 0 {
		unsound := c.replicas.stopping || c.host.Stuck() || c.host.Unvouched() > 0
		c.post(leader, envelope.Report, &report{
			Boot: c.boot, Version: c.state.Version, Cursor: c.copy.cursor, Zone: c.me.Zone, DiskFull: c.disk.full,
			Unsteady: c.replicas.resigning || unsound, OnlySlow: c.replicas.resigning && !unsound,
			LedGroups: c.ledGroups(false), Spread: c.spreadGroups(), Settles: c.settles(),
			Supports: c.supports(), Marked: c.me.Marked, Crowds: c.reportedCrowds(), Relocating: c.census.Changing,
			Damaged: len(c.host.Damaged()) > 0, Unstored: c.host.Unstored() > 0, Newcomer: c.isNewcomer(),
			Spare: c.disk.room.Spare, Reserve: c.disk.room.Reserve, Sizes: c.ledSizes(),
		})
	}
}

// pullFromAnyone tries one member and one address of Join, in turn. It finds the
// cluster again after the catalog, or every node, has moved.
func (c *Cluster) pullFromAnyone() {
	c.copy.nextSource++
	turn := c.copy.nextSource + int(c.boot>>40)
	if id := NodeID(c.state.Members[turn%len(c.state.Members)].ID); id != c.me.ID {
		c.post(id, envelope.Pull, &pull{c.state.Version})
	}
	if len(c.me.Join) > 0 {
		if addr := c.me.Join[turn%len(c.me.Join)]; addr != c.me.Addr {
			c.gate.SendAt(addr, 0, env.Fast, wire.Append(c.gate.Seal(envelope.Pull, 0, 0), &pull{c.state.Version}))
		}
	}
}

func (c *Cluster) onReport(from NodeID, m *report) {
	if c.missedRebuild(from, m.Version) {
		return
	}
	listed := c.state.Member(uint64(from)) != nil
	if !listed {
		c.recoverer.unlisted = c.addrOf(from)
	}
	switch o := c.catalogLeadership(); {
	case o != nil && listed:
		o.hear(from, m)
		return
	case o != nil:
		o.startRead(from, &ask{Version: m.Version}) // The answer tells it of its removal.
	}
	c.onWhoLeads(from, &whoLeads{Version: m.Version, Groups: []uint32{c.state.OwnGroup()}})
}

// saveCopy writes the latest version. Nothing waits for it: an older one is only a
// worse starting point after a restart.
func (c *Cluster) saveCopy() {
	current := c.copy.saved == c.state.Version && c.me.Marked >= c.copy.mark && c.me.Newcomer == c.isNewcomer()
	if c.copy.saving || current || c.awake < c.copy.nextSave {
		return
	}
	// Each save makes two files and four syncs, which the log's own syncs wait behind. So a catalog that keeps changing is saved less often.
	const steadyGap, burst = time.Second, 16
	if onlyVersion := c.me.Marked >= c.copy.mark && c.me.Newcomer == c.isNewcomer(); onlyVersion && c.copy.paidAt > c.awake+burst*steadyGap {
		return
	}
	c.copy.paidAt = max(c.copy.paidAt, c.awake) + steadyGap
	c.copy.saving, c.copy.nextSave = true, c.awake+c.scaled(0, 5*time.Millisecond)
	state, me := c.state, c.me
	me.Remember(state)
	me.Marked, me.Newcomer = max(me.Marked, c.copy.mark), c.isNewcomer()
	changed := !slices.Equal(me.Known, c.me.Known) || me.Marked != c.me.Marked || me.Newcomer != c.me.Newcomer
	var err error
	c.env.Go(func() {
		if err = c.folder.WriteCatalog(wire.Append(nil, state)); err == nil && changed {
			err = c.folder.WriteIdentity(me)
		}
	}, func() {
		c.copy.saving = false
		if err == nil {
			c.copy.saved, c.me.Known, c.me.Marked, c.me.Newcomer = state.Version, me.Known, me.Marked, me.Newcomer
			return
		}
		c.copy.nextSave = c.awake + saveRetryGap
		c.log.Warn("cannot save the catalog", "error", err)
	})
}

// underOwnID returns state with this node's cluster ID. The catalog's log keeps the ID of the founding.
func (c *Cluster) underOwnID(state *catalog.State) *catalog.State {
	if state.Cluster == c.me.Cluster {
		return state
	}
	renamed := *state
	renamed.Cluster = c.me.Cluster
	return &renamed
}
