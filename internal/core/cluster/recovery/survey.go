package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/shardline/shardline/internal/core/cluster/folder"
	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Survey is what the reports of some nodes show.
type Survey struct {
	// Nodes are those that take part, by address.
	Nodes []*Report
	// Outsiders are those that have answered, but are in another branch or cluster, or are no members any more.
	Outsiders []*Report
	// Catalog has the latest changes that any of the Nodes knows.
	Catalog *catalog.State
	// Losses are the shards that cannot go on with the Nodes alone. CatalogLost says the same of the catalog.
	Losses      []Loss
	CatalogLost bool

	// branch is the latest that one of the Nodes is in.
	branch folder.Branch
	// holdings and bases are by group.
	holdings [][]consensus.Holding
	bases    []uint64
}

// Loss is a shard that keeps only what one node has of it.
type Loss struct {
	Shard uint32 `json:"shard"`
	// Source is that node's address. Empty is set if nothing of the shard is left there, or anywhere.
	Source string `json:"source"`
	Empty  bool   `json:"empty,omitempty"`
	node   uint64
}

// NewSurvey judges at least one report. The first says which cluster and branch are meant.
func NewSurvey(reports []*Report) (*Survey, error) {
	s := &Survey{branch: latestBranch(reports)}
	copies := map[*Report]*catalog.State{}
	for _, r := range reports {
		if !s.continues(r) {
			continue
		}
		state, err := catalog.Decode(r.Catalog)
		if err != nil {
			return nil, fmt.Errorf("the catalog of %s: %w", r.Member.Addr, err)
		}
		if copies[r] = state; s.Catalog == nil || state.Version > s.Catalog.Version {
			s.Catalog = state
		}
	}
	for _, r := range reports {
		if copies[r] != nil {
			s.Nodes = append(s.Nodes, r)
		}
	}
	s.gatherHoldings(copies)
	if err := s.addLoggedChanges(); err != nil {
		return nil, err
	}
	s.Nodes = slices.DeleteFunc(s.Nodes, func(r *Report) bool { return s.Catalog.Member(r.Member.ID) == nil })
	slices.SortFunc(s.Nodes, func(a, b *Report) int { return cmp.Compare(a.Member.Addr, b.Member.Addr) })
	s.Outsiders = slices.DeleteFunc(slices.Clone(reports), func(r *Report) bool { return slices.Contains(s.Nodes, r) })
	s.gatherHoldings(copies)
	if err := s.refuseUnclearNodes(); err != nil {
		return nil, err
	}
	// Two copies of one version differ only if the catalog's own group has gone back in time.
	s.CatalogLost = s.CatalogLost || slices.ContainsFunc(s.Nodes, func(r *Report) bool {
		return copies[r].Version == s.Catalog.Version && !equal(copies[r], s.Catalog)
	})
	s.findLosses()
	return s, nil
}

// latestBranch follows the first report's branch to the last one that has come of it.
func latestBranch(reports []*Report) folder.Branch {
	latest := reports[0].Branch
	for range reports {
		for _, r := range reports {
			// A node that has joined since a branch began does not know its founders.
			if slices.Contains(r.Branch.Ancestors, latest.ID) || r.Branch.ID == latest.ID && len(r.Branch.Founders) > 0 {
				latest = r.Branch
			}
		}
	}
	return latest
}

// continues reports whether a node is in the survey's branch, or has been paused ever since it was to enter that.
func (s *Survey) continues(r *Report) bool {
	return r.Branch.ID == s.branch.ID || r.Pause != nil && slices.Contains(s.branch.Founders, folder.Founder{Node: r.Member.ID, Nonce: r.Pause.Nonce})
}

// BranchID names the latest branch that one of the Nodes is in.
func (s *Survey) BranchID() uint64 { return s.branch.ID }

// Node returns the report of a member that takes part, or nil.
func (s *Survey) Node(id uint64) *Report {
	if i := slices.IndexFunc(s.Nodes, func(r *Report) bool { return r.Member.ID == id }); i >= 0 {
		return s.Nodes[i]
	}
	return nil
}

// gatherHoldings takes each base from all the copies, since a crash may have left a node with the catalog of a branch that nobody entered.
func (s *Survey) gatherHoldings(copies map[*Report]*catalog.State) {
	groups := len(s.Catalog.Groups)
	s.holdings, s.bases = make([][]consensus.Holding, groups), make([]uint64, groups)
	for _, r := range s.Nodes {
		for _, o := range r.Holdings {
			s.holdings[o.Group] = append(s.holdings[o.Group], o)
		}
		for group := range s.bases {
			s.bases[group] = max(s.bases[group], copies[r].BaseOf(uint32(group)))
		}
	}
}

// addLoggedChanges takes the newest copy further by the catalog's best log. A change may have been confirmed although no
// copy that is left has it. But the log counts only if it leads through that copy, whose changes are all confirmed.
// A log that ends before that copy has gone back in time.
func (s *Survey) addLoggedChanges() (err error) {
	holdings := s.holdings[s.Catalog.OwnGroup()]
	best := consensus.BestSources(holdings)
	if len(best) == 0 {
		return nil
	}
	r := s.Node(uint64(best[0].Node))
	var state *catalog.State
	if r.Applied != nil {
		state, err = catalog.Decode(r.Applied)
	}
	agrees := false
	for _, data := range r.Logged {
		var entry catalog.Entry
		if err = cmp.Or(err, wire.Decode(data, &entry)); err != nil {
			return fmt.Errorf("the catalog's log on %s: %w", r.Member.Addr, err)
		}
		if state = cmp.Or(state, entry.Genesis); state == nil || entry.Successor != nil {
			break
		}
		state.Cluster = s.Catalog.Cluster // The log keeps the ID of the founding.
		agrees = agrees || state.Version == s.Catalog.Version && equal(state, s.Catalog)
		if state, _ = state.Apply(entry.Changes); agrees {
			s.Catalog = state
		}
	}
	s.CatalogLost = state != nil && state.Version < s.Catalog.Version && !slices.ContainsFunc(holdings, func(o consensus.Holding) bool { return o.Stateless })
	return err
}

// equal encodes both first, which makes empty and missing lists alike.
func equal(a, b *catalog.State) bool {
	a, _ = catalog.Decode(wire.Append(nil, a)) // It has just been encoded.
	b, _ = catalog.Decode(wire.Append(nil, b))
	return reflect.DeepEqual(a, b)
}

func (s *Survey) refuseUnclearNodes() error {
	for _, r := range s.Nodes {
		if twin := s.Node(r.Member.ID); twin != r {
			return fmt.Errorf("%s and %s run copies of one data folder; stop one of the two", twin.Member.Addr, r.Member.Addr)
		}
		if r.Forked != "" {
			return fmt.Errorf("%s and %s have confirmed different writes, so one of them runs on a used clone of its disk; stop that one", r.Member.Addr, r.Forked)
		}
		if r.Dispute != "" {
			return errors.New(r.Dispute)
		}
	}
	switch {
	case s.Catalog.Unreplicated() > 0:
		return errors.New("the cluster is still being restored; if it has lost a disk that it needs, empty all the folders and restore again")
	case len(s.storing()) == 0:
		return errors.New("no node that may hold replicas answers; start one that still has its data folder, or restore a backup")
	}
	return nil
}

// storing returns the Nodes that may hold replicas. Those that are to leave count only if there is no other.
func (s *Survey) storing() (members []catalog.Member) {
	var leaving []catalog.Member
	for _, r := range s.Nodes {
		if s.Catalog.Member(r.Member.ID).Stores() {
			members = append(members, r.Member)
		} else if !r.Member.GatewayOnly {
			leaving = append(leaving, r.Member)
		}
	}
	if len(members) == 0 {
		return leaving
	}
	return members
}

func (s *Survey) goesOn(group uint32) bool {
	awake := slices.DeleteFunc(slices.Clone(s.holdings[group]), func(o consensus.Holding) bool { return o.Replica <= s.bases[group] })
	return consensus.GoesOn(awake) && !s.hasForgotten(group, awake)
}

// findLosses spreads the work of copying over sources that are equally good.
func (s *Survey) findLosses() {
	own := s.Catalog.OwnGroup()
	s.CatalogLost = s.CatalogLost || !s.goesOn(own) || slices.ContainsFunc(s.holdings[own], func(o consensus.Holding) bool {
		return o.Replica > s.bases[own] && catalog.EndsGeneration(o.Term)
	})
	work := map[uint64]int{}
	for shard := range s.Catalog.Shards {
		if s.goesOn(shard) {
			continue
		}
		var sources []uint64
		for _, o := range consensus.BestSources(s.holdings[shard]) {
			sources = append(sources, uint64(o.Node))
		}
		empty := len(sources) == 0
		if empty {
			for _, member := range s.storing() {
				sources = append(sources, member.ID)
			}
		}
		source := slices.MinFunc(sources, func(a, b uint64) int { return cmp.Compare(work[a], work[b]) })
		work[source]++
		s.Losses = append(s.Losses, Loss{shard, s.Node(source).Member.Addr, empty, source})
	}
}

// Needed reports whether the Nodes cannot go on as they are.
func (s *Survey) Needed() bool { return len(s.Losses) > 0 || s.CatalogLost || s.Ballot() != 0 }

// Ballot returns the highest under which one of the Nodes is paused, or zero.
func (s *Survey) Ballot() (highest uint64) {
	for _, r := range s.Nodes {
		if r.Pause != nil {
			highest = max(highest, r.Pause.Ballot)
		}
	}
	return highest
}

// Changing returns the address of a node whose report will soon be out of date, even if it is paused.
func (s *Survey) Changing() string {
	for _, r := range s.Nodes {
		if slices.ContainsFunc(r.Holdings, func(o consensus.Holding) bool { return o.Changing }) {
			return r.Member.Addr
		}
	}
	return ""
}
