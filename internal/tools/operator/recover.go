package operator

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/cluster/recovery"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
)

const (
	// settleTime lets an election, a vouching or another operator's recovery end, before a recovery is held to be needed.
	settleTime = 2 * time.Second
	// A replica that is being saved is looked at changePolls times.
	changePoll, changePolls = 500 * time.Millisecond, 120
	// recoveryTries bounds how often a run starts again after nodes have restarted or obeyed another run.
	recoveryTries = 5
)

var thisProgram = recovery.Program{Supports: wire.LatestVersion}

// ErrNeedsConsent is the result of a Recovery that has found something to do, and was not allowed to.
var ErrNeedsConsent = errors.New("nothing was changed. Start every node that still has its disk. If the rest are gone for good, repeat this with --accept-loss")

// ErrUnlisted is in the error of a Recovery that would give up more than the last run without AcceptLoss has listed.
var ErrUnlisted = errors.New("that was not in the last list. Start every node that still has its disk. To accept more, first run this again without --accept-loss")

// Recovery takes a cluster that has lost too many disks into a new branch; see package recovery.
type Recovery struct {
	// Addrs are those of some nodes. The others are found through them.
	Addrs      []string
	AcceptLoss bool
	// Ask runs a command of package admin on the node at one address. reply may be nil.
	Ask func(addr, command string, request, reply any) error
	// Each calls do with every number below count, perhaps at the same time, and waits for all.
	Each func(count int, do func(i int))
	// Wait lets time pass. An error ends the run.
	Wait func(time.Duration) error
	// Announce is told what was found before anything is changed, and again if more turns out to be lost.
	Announce func(Findings)
	Now      func() time.Time
	Random   func() uint64
	// AmendSetting is as in cluster.Config.
	AmendSetting func(admin.Setting) admin.Setting
}

// Findings say what a recovery gives up.
type Findings struct {
	// Needed is false if the nodes that answer can go on as they are.
	Needed bool `json:"needed"`
	// Nodes are the addresses of those that take part.
	Nodes       []string        `json:"nodes"`
	Absent      []Absentee      `json:"absent"`
	Losses      []recovery.Loss `json:"losses"`
	CatalogLost bool            `json:"catalog_lost"`
	// Caps may have been lifted by the changes that the catalog loses.
	Caps []recovery.Cap `json:"caps"`
	// DeadSpaces are the IDs of those that the catalog lacks, and whose tuples are deleted.
	DeadSpaces []uint64 `json:"dead_spaces"`
}

// Absentee is a member that does not take part, and so is shut out.
type Absentee struct {
	Addr        string `json:"addr"`
	Reason      string `json:"reason"`
	GatewayOnly bool   `json:"gateway_only,omitempty"`
}

// Run recovers the cluster if it needs that. After an UnfinishedError, nodes may stay paused until it is repeated.
func (r Recovery) Run() (Findings, error) {
	first, err := r.steadyLook()
	if err != nil {
		return Findings{}, err
	}
	found := first.findings()
	r.Announce(found)
	switch {
	case !found.Needed:
		return found, nil
	case !r.AcceptLoss:
		inspection := recovery.Inspection{Program: thisProgram, Listing: first.Listing()}
		return found, cmp.Or(r.askAll(first, first.Nodes, admin.InspectNode, func(int) (request, reply any) { return inspection, nil }), ErrNeedsConsent)
	}
	if err := refuseUnlisted(first.Survey); err != nil {
		return found, err
	}
	r.Addrs = first.dialed()
	latest := first
	for range recoveryTries {
		failure := r.try(latest, &found)
		if errors.Is(failure, ErrUnlisted) {
			return found, UnfinishedError{failure}
		}
		if latest, err = r.steadyLook(); err != nil {
			break
		} else if !latest.Needed() {
			return found, nil
		}
		// The operator has agreed to shut out only the nodes that were listed.
		if i := slices.IndexFunc(first.Nodes, func(n *recovery.Report) bool { return latest.Node(n.Member.ID) == nil }); i >= 0 {
			err = fmt.Errorf("%s no longer takes part", first.Nodes[i].Member.Addr)
			break
		}
		err = cmp.Or(failure, errors.New("some shards still cannot go on"))
	}
	return found, UnfinishedError{err}
}

// try takes the two steps once.
func (r Recovery) try(l *look, found *Findings) error {
	const chanceBits = 32
	ballot := (l.Ballot()>>chanceBits+1)<<chanceBits | r.Random()>>chanceBits
	reports := make([]*recovery.Report, len(l.Nodes))
	err := r.askAll(l, l.Nodes, admin.PauseNode, func(i int) (request, reply any) {
		return recovery.PauseOrder{Program: thisProgram, Node: l.Nodes[i].Member.ID, Branch: l.Nodes[i].Branch.ID, Ballot: ballot}, &reports[i]
	})
	if err != nil {
		return err
	}
	paused, err := recovery.NewSurvey(reports)
	if err != nil {
		return err
	} else if addr := paused.Changing(); addr != "" {
		return fmt.Errorf("%s is still saving a replica", addr)
	}
	if found.addLosses(paused) {
		r.Announce(*found)
	}
	if err := refuseUnlisted(paused); err != nil {
		return err
	}
	orders := paused.Orders(r.Now(), r.Random, r.AmendSetting)
	for part := range orders[0].Parts() {
		if err := r.askAll(l, paused.Nodes, admin.EnterBranch, func(i int) (request, reply any) { return orders[i].Parts()[part], nil }); err != nil {
			return err
		}
	}
	return nil
}

func refuseUnlisted(s *recovery.Survey) error {
	if more := s.Unlisted(); more != nil {
		return fmt.Errorf("%w, and %w", more, ErrUnlisted)
	}
	return nil
}

func (r Recovery) askAll(l *look, nodes []*recovery.Report, command string, bodies func(i int) (request, reply any)) error {
	failures := make([]error, len(nodes))
	r.Each(len(nodes), func(i int) {
		request, reply := bodies(i)
		if err := r.Ask(l.addrs[nodes[i].Member.ID], command, request, reply); err != nil {
			failures[i] = fmt.Errorf("%s: %w", nodes[i].Member.Addr, err)
		}
	})
	return cmp.Or(failures...)
}

// addLosses reports whether the survey has any that were not known.
func (f *Findings) addLosses(s *recovery.Survey) (more bool) {
	more, f.CatalogLost = s.CatalogLost && !f.CatalogLost, f.CatalogLost || s.CatalogLost
	f.Losses = slices.Clone(f.Losses)
	for _, loss := range s.Losses {
		i, known := slices.BinarySearchFunc(f.Losses, loss, func(a, b recovery.Loss) int { return cmp.Compare(a.Shard, b.Shard) })
		if !known {
			f.Losses, more = slices.Insert(f.Losses, i, loss), true
		} else if loss.Empty && !f.Losses[i].Empty {
			f.Losses[i], more = loss, true
		}
	}
	known := len(f.Caps) + len(f.DeadSpaces)
	f.Caps, f.DeadSpaces = union(f.Caps, s.DoubtfulCaps()), union(f.DeadSpaces, s.DeadSpaces())
	return more || len(f.Caps)+len(f.DeadSpaces) > known
}

// union returns a new list, which is never nil.
func union[T comparable](known, found []T) []T {
	all := append([]T{}, known...)
	for _, item := range found {
		if !slices.Contains(known, item) {
			all = append(all, item)
		}
	}
	return all
}
