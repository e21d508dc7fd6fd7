package catalog

import (
	"slices"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// formerMembers bounds State.Former.
const formerMembers = 256

// Result is the outcome of one Change.
type Result struct {
	// Space is the space that was created or emptied.
	Space Space
	Err   *errcode.Error
}

// Apply returns the next version, and a result for each change.
func (s *State) Apply(changes []Change) (*State, []Result) {
	next := *s
	next.Version++
	next.Requests = slices.Clip(s.Requests)
	next.Members, next.Groups = slices.Clone(s.Members), slices.Clone(s.Groups)
	results := make([]Result, len(changes))
	for i := range changes {
		results[i] = next.applyOnce(&changes[i])
	}
	next.Requests = slices.Clip(next.Requests[max(0, len(next.Requests)-limits.CatalogRequests):])
	next.forgetDeparted()
	next.endGrowth()
	return &next, results
}

// apply may write to the elements of Members and Groups. Every other slice is
// shared with older versions, so it must be replaced.
func (s *State) apply(c *Change) (result Result) {
	switch c.Kind {
	case Join:
		result.Err = s.join(*c.Member)
	case Relocate:
		if member := s.Member(c.Member.ID); member != nil {
			member.Addr, member.Zone = c.Member.Addr, c.Member.Zone
		}
	case Reinstate:
		s.reinstate(s.Member(c.Member.ID))
	case Drain:
		result.Err = s.retire(c.Member, Draining)
	case Remove:
		result.Err = s.retire(c.Member, Removed)
	case Retarget:
		unknown := slices.ContainsFunc(c.Voters, func(id uint64) bool { return s.Member(id) == nil })
		group := &s.Groups[c.Group]
		dropsTooMany := len(c.Voters) < min(len(group.Voters), s.WantedReplicas()) // It was planned for an earlier number.
		if group.Epoch == c.Epoch && !unknown && !dropsTooMany {
			group.retarget(c.Voters)
		}
	case Settle:
		if group := &s.Groups[c.Group]; group.Epoch == c.Epoch {
			group.Leaving, group.Settled = nil, *c.Settled
			s.confirm(c.Group)
		}
	case SetReplicas:
		result.Err = s.setReplicas(c.Replicas)
	case Vacate:
		s.vacate(c.Member.ID)
	case CreateSpace:
		result.Space, result.Err = s.createSpace(*c.Space, s.nextSpaceID(c))
	case DropSpace, EmptySpace:
		result.Space, result.Err = s.dropSpace(c.Space.ID, c.Kind == EmptySpace, s.nextSpaceID(c))
	case SetSpace, Pause, Unpause, EndPauses:
		result.Space, result.Err = s.setSpace(c)
	case SetBag:
		result.Err = s.choose(*c.Bag)
	case DecideCap:
		s.decideCap(*c.Bag)
	case ListBag:
		result.Err = s.list(*c.Bag)
	case Raise:
		s.ClusterVersion = max(s.ClusterVersion, c.ClusterVersion)
	case PutSetting:
		if result.Err = s.require(c.Given); result.Err == nil {
			result.Err = s.putSetting(*c.Setting)
		}
	case DeleteSetting:
		s.deleteSetting(c.Setting.Key)
	}
	return result
}

func (s *State) require(given []Setting) *errcode.Error {
	for _, setting := range given {
		if value, _ := s.Setting(setting.Key); value != setting.Value {
			return errcode.New(errcode.Exists, "another command has just changed %.100q", setting.Key)
		}
	}
	return nil
}

func (g *Group) retarget(voters []uint64) {
	g.Leaving = slices.DeleteFunc(g.Holders(), func(id uint64) bool { return slices.Contains(voters, id) })
	g.Voters = voters
	g.Epoch++
}

func (s *State) join(member Member) *errcode.Error {
	at, known := s.memberIndex(member.ID)
	if known || s.FormerMember(member.ID) != nil {
		return nil
	}
	member.State = Active
	if old := s.MemberAt(member.Addr); old != nil {
		if old.State == Draining {
			member.State = Draining
		}
		old.State = Replaced
		if member.Stores() {
			s.handOver(old.ID, member.ID)
		}
	} else if len(s.Members) >= limits.Nodes {
		return errcode.New(errcode.TooLarge, "a cluster has at most %d nodes", limits.Nodes)
	}
	s.Members = slices.Insert(s.Members, at, member)
	return nil
}

func (s *State) reinstate(member *Member) {
	if member == nil || member.State != Replaced {
		return
	}
	if successor := s.MemberAt(member.Addr); successor != nil {
		member.State, successor.State = successor.State, Replaced
		if !member.GatewayOnly {
			s.handOver(successor.ID, member.ID)
		}
	}
}

// handOver puts heir in old's place in every group.
func (s *State) handOver(old, heir uint64) {
	for i := range s.Groups {
		if place := slices.Index(s.Groups[i].Voters, old); place >= 0 {
			voters := slices.Clone(s.Groups[i].Voters)
			voters[place] = heir
			s.Groups[i].retarget(voters)
		}
	}
}

func (s *State) retire(ref *Member, state MemberState) *errcode.Error {
	named := func(m Member) bool { return m.ID == ref.ID || ref.ID == 0 && m.Addr == ref.Addr }
	var member *Member
	for i, m := range s.Members {
		if !named(m) || m.State == Replaced {
			continue
		}
		if member != nil { // one has moved to the address of the other, which is dead
			return errcode.New(errcode.Invalid, "nodes %s and %s both have the address %s; remove the dead one by its ID, "+
				"which `shardline status --json` gives", MemberName(member.ID), MemberName(m.ID), ref.Addr)
		}
		member = &s.Members[i]
	}
	switch {
	case member != nil:
	case state == Removed && (slices.ContainsFunc(s.Former, named) || slices.ContainsFunc(s.Members, named)):
		return nil
	case ref.ID != 0:
		return errcode.New(errcode.Invalid, "no node has the ID %s; `shardline status --json` lists them", MemberName(ref.ID))
	default:
		return errcode.New(errcode.Invalid, "no node has the address %q; `shardline status` lists them", ref.Addr)
	}
	if others := s.StorageNodes() - 1; member.Stores() && others < s.WantedReplicas() {
		return errcode.New(errcode.Invalid, "without %s there would be %d nodes for %d replicas of each shard; add a node first",
			member.Addr, others, s.WantedReplicas())
	}
	member.State = max(member.State, state)
	return nil
}

// StorageNodes counts the members that may be given replicas.
func (s *State) StorageNodes() (count int) {
	for i := range s.Members {
		if s.Members[i].Stores() {
			count++
		}
	}
	return count
}

// Holding counts the groups that node should have a replica of.
func (s *State) Holding(node uint64) (count int) {
	for i := range s.Groups {
		if s.Groups[i].Holds(node) {
			count++
		}
	}
	return count
}

func (s *State) forgetDeparted() {
	s.Members = slices.DeleteFunc(s.Members, func(member Member) bool {
		if member.State < Removed || s.Holding(member.ID) > 0 || s.MayHoldMore(&member) {
			return false
		}
		s.Former = slices.Concat(s.Former[max(0, len(s.Former)+1-formerMembers):], []Member{member})
		return true
	})
}
