package operator

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/core/cluster/recovery"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
)

// look is a survey of all the nodes that could be found. It changes nothing.
type look struct {
	*recovery.Survey
	// addrs has the address at which each of the Nodes has answered, by ID.
	addrs map[uint64]string
	// failures says why an address has given no report.
	failures map[string]error
}

// steadyLook looks until no replica is being founded, and looks once more before it says that a recovery is needed or impossible.
//
// The nodes answer at different times. One that answers just before another run pauses it would seem to be outside that
// run's branch. So a node counts as an outsider only in a look that began after the branch had been seen.
func (r Recovery) steadyLook() (*look, error) {
	seen := map[uint64]bool{}
	for settled, polls := false, 0; ; {
		l, err := r.look()
		wait := settleTime
		switch {
		case err == nil && l.Changing() != "":
			wait, err = changePoll, fmt.Errorf("%s is still saving a replica; check its disk", l.Changing())
			if polls++; polls == changePolls {
				return nil, err
			}
		case err == nil && len(l.Outsiders) > 0 && !seen[l.BranchID()]:
			settled = true
		case err == nil && !l.Needed(), settled:
			return l, err
		default:
			settled = true
		}
		if l != nil {
			seen[l.BranchID()] = true
		}
		if cause := r.Wait(wait); cause != nil {
			return nil, errors.Join(err, cause)
		}
	}
}

// look asks every address that it is given, or that a node's report leads to.
func (r Recovery) look() (l *look, err error) {
	l = &look{addrs: map[uint64]string{}, failures: map[string]error{}}
	var reports []*recovery.Report
	dialed := map[uint64]string{} // by process
	asked := map[string]bool{"": true}
	for leads := slices.Clone(r.Addrs); len(leads) > 0; {
		addrs := slices.DeleteFunc(leads, func(addr string) (repeated bool) {
			repeated, asked[addr] = asked[addr], true
			return repeated
		})
		answers, failures := make([]recovery.Report, len(addrs)), make([]error, len(addrs))
		r.Each(len(addrs), func(i int) {
			failures[i] = r.Ask(addrs[i], admin.InspectNode, recovery.Inspection{Program: thisProgram}, &answers[i])
		})
		leads = nil
		for i, addr := range addrs {
			if report := &answers[i]; failures[i] != nil {
				l.failures[addr] = failures[i]
			} else if dialed[report.Boot] == "" {
				dialed[report.Boot], reports, leads = addr, append(reports, report), append(leads, report.Leads...)
			}
			// An address that was given may be a load balancer's, so a node's own goes first.
			if report := &answers[i]; failures[i] == nil {
				if leads = append(leads, report.Member.Addr); addr == report.Member.Addr {
					dialed[report.Boot] = addr
				}
			}
		}
	}
	if len(reports) == 0 {
		return nil, fmt.Errorf("%s: %w", r.Addrs[0], l.failures[r.Addrs[0]])
	}
	if l.Survey, err = recovery.NewSurvey(reports); err != nil {
		return nil, err
	}
	for _, n := range l.Nodes {
		l.addrs[n.Member.ID] = dialed[n.Boot]
	}
	return l, l.refuseRunningAbsentees()
}

// refuseRunningAbsentees keeps a member from being shut out although it is known to run.
func (l *look) refuseRunningAbsentees() error {
	for _, member := range l.Catalog.Members {
		if err := l.failures[member.Addr]; err != nil && l.Node(member.ID) == nil && !isSilence(err) {
			return fmt.Errorf("%s: %w", member.Addr, err)
		}
	}
	for _, n := range l.Nodes {
		for _, addr := range n.Hears {
			reached := slices.ContainsFunc(l.Nodes, func(other *recovery.Report) bool { return other.Member.Addr == addr })
			if err := l.failures[addr]; err != nil && !reached {
				return fmt.Errorf("%s hears from %s, which does not answer this command; run it where every node can be reached: %w", n.Member.Addr, addr, err)
			}
		}
	}
	return nil
}

func isSilence(err error) bool {
	return slices.Contains([]errcode.Code{errcode.Unavailable, errcode.Timeout, errcode.OutcomeUnknown}, errcode.From(err).Code)
}

// dialed returns the addresses of the Nodes.
func (l *look) dialed() (addrs []string) {
	for _, n := range l.Nodes {
		addrs = append(addrs, l.addrs[n.Member.ID])
	}
	return addrs
}

func (l *look) findings() Findings {
	f := Findings{Needed: l.Needed(), Nodes: l.dialed(), Absent: []Absentee{}, Losses: []recovery.Loss{}, Caps: []recovery.Cap{}, DeadSpaces: []uint64{}}
	if f.Needed {
		f.addLosses(l.Survey)
	}
	for _, member := range l.Catalog.Members {
		if l.Node(member.ID) != nil {
			continue
		}
		reason := "another data folder runs at its address"
		if err := l.failures[member.Addr]; err != nil {
			reason = errcode.From(err).Message
		} else if slices.ContainsFunc(l.Outsiders, func(o *recovery.Report) bool { return o.Member.ID == member.ID }) {
			reason = "it is in another branch of the cluster"
		}
		f.Absent = append(f.Absent, Absentee{member.Addr, reason, member.GatewayOnly})
	}
	slices.SortFunc(f.Absent, func(a, b Absentee) int { return cmp.Compare(a.Addr, b.Addr) })
	return f
}
