package cluster

import (
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/cluster/envelope"
	"github.com/shardline/shardline/internal/core/cluster/placement"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/core/topology/catalog"
)

// Each node's report counts its clients by machine. The catalog's leader plans where they should
// be, and tells the nodes whom to send where. A lost order is made again by a later plan.

// censusLag is how long a client that has moved may be missing from its new gateway's census.
const censusLag = time.Second

// SetCensus gives the clients to report from now on.
func (c *Cluster) SetCensus(census topology.Census) { c.census = census }

func (c *Cluster) reportedCrowds() []crowd {
	crowds := make([]crowd, len(c.census.Crowds))
	for i, known := range c.census.Crowds {
		crowds[i] = crowd{uint16(known.Machine), known.Clients}
	}
	return crowds
}

func (m crowd) decoded() topology.Crowd {
	return topology.Crowd{Machine: topology.Machine(m.Machine), Clients: m.Clients}
}

func (o *catalogLeadership) hearClients(a *reportingMember, m *report) {
	a.crowds, a.leads = nil, len(m.LedGroups) > 0 && !m.Unsteady
	for _, reported := range m.Crowds {
		a.crowds = append(a.crowds, reported.decoded())
	}
	if m.Relocating {
		o.awaitCensus()
	}
}

// awaitCensus puts off the next plan until the reports show where the clients have gone.
func (o *catalogLeadership) awaitCensus() {
	o.planner.nextForClients = o.c.awake + censusLag + o.c.reportGap()
}

// gateways returns nothing unless a plan for the clients is due. A node that holds no replicas
// is left out, since its clients chose it and gain nothing near it.
func (o *catalogLeadership) gateways(health map[uint64]placement.Health) (gateways []placement.Gateway) {
	c := o.c
	if c.awake < o.planner.nextForClients {
		return nil
	}
	o.planner.nextForClients = c.awake + c.reportGap()
	for _, member := range c.state.Members {
		h, a := health[member.ID], o.members[NodeID(member.ID)]
		leaving := member.State != catalog.Active || c.View().Redirects(NodeID(member.ID))
		// A node that has joined relieves the others only once it has clients for the shards that it leads.
		if leaving && h.Up && len(a.crowds) > 0 || !leaving && (h.Steady || h.Up && a.leads) && !member.GatewayOnly {
			gateways = append(gateways, placement.Gateway{Addr: member.Addr, Zone: member.Zone, Leaving: leaving, Crowds: a.crowds})
		}
	}
	return gateways
}

func (o *catalogLeadership) orderRelocations(plan map[string][]topology.Relocation) {
	for _, from := range slices.Sorted(maps.Keys(plan)) {
		member, m := o.c.state.MemberAt(from), &news{}
		if member == nil {
			continue
		}
		for _, r := range plan[from] {
			m.Relocations = append(m.Relocations, relocation{crowd{uint16(r.Machine), r.Clients}, r.To})
		}
		o.c.post(NodeID(member.ID), envelope.News, m)
		o.awaitCensus()
	}
}

func (c *Cluster) relocateClients(orders []relocation) {
	if len(orders) == 0 {
		return
	}
	relocations := make([]topology.Relocation, len(orders))
	for i, order := range orders {
		relocations[i] = topology.Relocation{Crowd: order.Crowd.decoded(), To: order.To}
	}
	c.app.Relocate(relocations)
}
