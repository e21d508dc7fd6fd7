package cluster

import (
	"encoding/json"
	"slices"

	"github.com/shardline/shardline/internal/core/cluster/folder"
	"github.com/shardline/shardline/internal/core/cluster/recovery"
	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

var errOtherRecovery = errcode.New(errcode.Exists, "another recovery has taken this node over, or the node has restarted")

var errOlderProgram = errcode.New(errcode.Version, "this program is older than the node's, and its recovery would lose settings; run `recover` with the nodes' program")

// halted says why a recovery keeps this node from hearing any other, if one does.
func (c *Cluster) halted() *errcode.Error {
	if c.gate.Paused() {
		return errcode.New(errcode.Unavailable, "a recovery has paused this node; if that was interrupted, run `shardline recover` again")
	}
	return c.LeftOut()
}

// LeftOut returns the refusal of a node that a recovery has gone on without, or nil.
func (c *Cluster) LeftOut() *errcode.Error {
	if by := c.gate.LeftOutBy(); by != "" {
		return errcode.New(errcode.Unavailable, "a recovery on %s went on without this node; if that was a rehearsal, keep this node's folder, "+
			"stop the copy and restart this node; otherwise start this one from an empty folder", by)
	}
	return nil
}

// recoverer is a node's part in the protocol of package recovery.
type recoverer struct {
	c *Cluster
	// orders wait for each other, and for any other write of the node's identity.
	orders []func()
	// unlisted is the address of the last node that reported to this one, and that its catalog lacks. It may have a later one.
	unlisted string
	// parts are those of the next catalog that have come under the present ballot.
	parts []byte
}

func (r *recoverer) command(command string, body []byte, reply func(any, error)) {
	var inspection recovery.Inspection
	var pause recovery.PauseOrder
	var entry recovery.EntryOrder
	switch {
	case len(r.orders) >= maxAsks:
		reply(nil, errBusy)
	case command != admin.EnterBranch && r.isFromOlderProgram(body):
		reply(nil, errOlderProgram)
	case command == admin.InspectNode && json.Unmarshal(body, &inspection) == nil && inspection.Listing != nil:
		r.orders = append(r.orders, func() { r.keepListing(inspection.Listing, reply) })
	case command == admin.InspectNode:
		r.report(reply)
	case command == admin.PauseNode && json.Unmarshal(body, &pause) == nil && pause.Ballot != 0:
		r.orders = append(r.orders, func() { r.pause(pause, reply) })
	case command == admin.EnterBranch && json.Unmarshal(body, &entry) == nil && entry.Branch.ID != 0:
		r.orders = append(r.orders, func() { r.enter(entry, func(err error) { reply(struct{}{}, err) }) })
	default:
		reply(nil, errcode.New(errcode.Invalid, "the body of %s is malformed", command))
	}
}

// isFromOlderProgram is asked of inspections too. A run inspects all nodes first, so it then ends before it has paused any, even an older one.
func (r *recoverer) isFromOlderProgram(body []byte) bool {
	var program recovery.Program
	return json.Unmarshal(body, &program) != nil || program.Supports < r.c.supports()
}

func (r *recoverer) tick() {
	for len(r.orders) > 0 && !r.c.copy.saving {
		next := r.orders[0]
		r.orders = r.orders[1:]
		next()
	}
}

func (r *recoverer) report(reply func(any, error)) {
	c := r.c
	report := &recovery.Report{
		Member: c.me.Member(), Boot: c.boot, Branch: *c.me.OwnBranch(), Pause: c.me.Pause, Catalog: c.encodedState(),
		Holdings: c.host.Holdings(), Leads: slices.Concat(c.me.Join, c.gate.Leads(), []string{r.unlisted}), Forked: c.forked(), Dispute: c.dispute(),
		Removed: c.host.RemovedReplicas(), LeaderTerms: map[uint32]uint64{}, Listing: c.me.Listing, TakesParts: true,
	}
	for group, guess := range c.leaders.groups {
		if guess.node != 0 {
			report.LeaderTerms[uint32(group)] = guess.term
		}
	}
	for _, member := range c.state.Members {
		if p := c.peers.Find(NodeID(member.ID)); p != nil {
			if report.Leads = append(report.Leads, member.Addr, p.Addr); c.peers.Lately(p) {
				report.Hears = append(report.Hears, p.Addr)
			}
		}
	}
	if k := c.catalogReplica; k != nil && k.state != nil {
		report.Applied = wire.Append(nil, k.state)
	}
	c.host.ReadUnapplied(c.state.OwnGroup(), func(entries [][]byte, err error) {
		if report.Logged = entries; err != nil {
			reply(nil, diskFailure(err))
			return
		}
		r.addContents(report, report.Holdings, reply)
	})
}

// addContents reads one replica's log at a time, and then replies.
func (r *recoverer) addContents(report *recovery.Report, left []consensus.Holding, reply func(any, error)) {
	if len(left) == 0 {
		reply(report, nil)
		return
	}
	r.c.host.ReadUnapplied(left[0].Group, func(entries [][]byte, err error) {
		if err != nil {
			reply(nil, diskFailure(err))
			return
		}
		report.Add(r.c.app.Contents(left[0].Group, entries))
		r.addContents(report, left[1:], reply)
	})
}

// keepListing succeeds on a full disk too, where the listing lasts only until a restart.
func (r *recoverer) keepListing(listing *folder.Listing, reply func(any, error)) {
	c := r.c
	listing.Branch, c.me.Listing = c.me.BranchID(), listing
	gateNode{c}.Save(c.me, nil, func(err error) {
		if err != nil {
			c.log.Warn("cannot save what a recovery has listed", "error", err)
		}
		reply(struct{}{}, nil)
	})
}

func (r *recoverer) pause(order recovery.PauseOrder, reply func(any, error)) {
	c := r.c
	if order.Node != uint64(c.me.ID) || order.Branch != c.me.BranchID() || c.gate.Paused() && order.Ballot < c.me.Pause.Ballot {
		reply(nil, errOtherRecovery)
		return
	}
	if by := c.gate.LeftOutBy(); by != "" {
		reply(nil, errcode.New(errcode.Invalid, "an earlier recovery on %s went on without this node; to give that one up, stop its nodes and restart this one", by))
		return
	}
	c.gate.Pause(order.Ballot, func(err error) {
		if err != nil {
			reply(nil, diskFailure(err))
			return
		}
		r.parts = nil
		c.log.Warn("an operator has paused this node for a recovery")
		r.report(reply)
	})
}

func (r *recoverer) enter(order recovery.EntryOrder, done func(error)) {
	c := r.c
	switch {
	case order.Branch.ID == c.me.BranchID():
		done(nil)
		return
	case !c.gate.Paused() || order.Ballot != c.me.Pause.Ballot || order.Boot != c.boot || order.Offset < 0 || order.Offset > len(r.parts):
		done(errOtherRecovery)
		return
	}
	order.Catalog = slices.Concat(r.parts[:order.Offset], order.Catalog)
	if order.More {
		r.parts = order.Catalog
		done(nil)
		return
	}
	first, err := catalog.Decode(order.Catalog)
	if err != nil || first.Cluster != c.me.Cluster || first.Version <= c.state.Version || len(first.Groups) != len(c.state.Groups) ||
		first.Member(uint64(c.me.ID)) == nil || slices.ContainsFunc(order.Sources, func(shard uint32) bool { return shard >= first.Shards || first.BaseOf(shard) <= c.state.BaseOf(shard) }) {
		done(errcode.New(errcode.Invalid, "the recovery's catalog does not go on from this node's"))
		return
	}
	// What a repair has set aside would be deleted once the cluster is whole, and may hold what is now given up.
	c.copy.saving = true
	c.env.Go(func() { err = c.folder.KeepSetAside() }, func() {
		if c.copy.saving = false; err != nil {
			done(diskFailure(err))
			return
		}
		c.gate.Enter(&order.Branch, order.Catalog, func(err error) {
			if err == nil {
				r.resume(first, order)
			}
			done(diskFailure(err))
		})
	})
}

func (r *recoverer) resume(first *catalog.State, order recovery.EntryOrder) {
	c := r.c
	c.log.Warn("a recovery has begun a new branch, which ignores the nodes that were absent", "branch", catalog.ClusterName(order.Branch.ID), "shards_founded_here", order.Sources)
	r.parts = nil
	c.advance(first, nil)
	c.copy.saved, c.joinedAt, c.stirredAt = first.Version, c.awake, c.awake
	for _, founder := range order.Branch.Founders {
		if p := c.peers.Find(NodeID(founder.Node)); p != nil {
			p.Addr = p.Listed
		}
	}
	c.host.Refound(order.Sources)
	c.peers.BeatSoon()
}

func diskFailure(err error) error {
	if err == nil {
		return nil
	}
	return errcode.New(errcode.DiskFull, "the node's disk is full or failing: %v", err)
}
