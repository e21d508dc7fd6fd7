package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/core/topology"
)

// Gateway is a node that has clients or should have some.
type Gateway struct {
	Addr, Zone string
	// Leaving gateways must give up all their clients.
	Leaving bool
	Crowds  []topology.Crowd
}

// leastShare is the fewest clients for each gateway that are worth evening out.
var leastShare = threshold.Of(16, 2)

const (
	// Together, the gateways may exceed their shares by one in overfill of a share, so that fewer machines are split.
	overfill = 16
	// Clients come and go, so nobody moves for less than one in worthMoving of a share.
	worthMoving = 8
)

// MoveClients returns, by the address of each gateway, the clients that it should send away. The
// gateways that stay get equal shares, each machine uses as few of them as it can, and few
// clients move. Clients keep to their zone while it has a gateway.
func MoveClients(gateways []Gateway) map[string][]topology.Relocation {
	zones, moves := map[string][]Gateway{}, map[string][]topology.Relocation{}
	for _, g := range gateways {
		if !g.Leaving {
			zones[g.Zone] = append(zones[g.Zone], g)
		}
	}
	names := slices.Sorted(maps.Keys(zones))
	for i, g := range gateways {
		if g.Leaving && len(names) > 0 {
			if zones[g.Zone] == nil {
				g.Zone = names[i%len(names)]
			}
			zones[g.Zone] = append(zones[g.Zone], g)
		}
	}
	for _, zone := range zones {
		maps.Copy(moves, newSeating(zone).plan())
	}
	return moves
}

// seating shares out the clients of one zone.
type seating struct {
	// Those that stay come first, and seated has a count for each of them.
	gateways []Gateway
	seated   []int
	// share is rounded down, so oddSeats gateways have yet to get one more. spare is what is left of the overfill.
	share, oddSeats, spare int
	machines               []*machine
}

type machine struct {
	id topology.Machine
	// parts are its clients on each gateway that has some, most first. wanted is the same for the plan, by gateway.
	parts  []part
	wanted map[int]int
	// unseated have no place in the plan yet.
	unseated int
}

type part struct{ gateway, clients int }

func newSeating(gateways []Gateway) *seating {
	s, machines, total := &seating{gateways: gateways}, map[topology.Machine]*machine{}, 0
	for i, g := range gateways {
		if !g.Leaving {
			s.seated = append(s.seated, 0)
		}
		for _, crowd := range g.Crowds {
			m := machines[crowd.Machine]
			if m == nil {
				m = &machine{id: crowd.Machine, wanted: map[int]int{}}
				machines[m.id], s.machines = m, append(s.machines, m)
			}
			m.parts, m.unseated, total = append(m.parts, part{i, crowd.Clients}), m.unseated+crowd.Clients, total+crowd.Clients
		}
	}
	s.share, s.oddSeats = total/len(s.seated), total%len(s.seated)
	s.spare = s.share / overfill
	for _, m := range s.machines {
		slices.SortStableFunc(m.parts, func(a, b part) int { return cmp.Compare(b.clients, a.clients) })
	}
	// The largest parts have the first claim to stay where they are.
	slices.SortStableFunc(s.machines, func(a, b *machine) int { return cmp.Compare(b.parts[0].clients, a.parts[0].clients) })
	return s
}

func (s *seating) plan() map[string][]topology.Relocation {
	for _, m := range s.machines {
		s.seat(m, m.parts[0].gateway)
	}
	for _, m := range s.machines {
		for _, p := range m.parts[1:] {
			s.seat(m, p.gateway)
		}
	}
	for _, m := range s.machines {
		for m.unseated > 0 {
			s.seat(m, slices.Index(s.seated, slices.Min(s.seated)))
		}
	}
	return s.relocations()
}

// seat gives a gateway all the rest of a machine's clients if they fit, and otherwise fills its share.
func (s *seating) seat(m *machine, gateway int) {
	if gateway >= len(s.seated) {
		return
	}
	clients := min(m.unseated, max(s.share-s.seated[gateway], 0))
	if clients < m.unseated && s.oddSeats > 0 && s.seated[gateway] <= s.share {
		clients, s.oddSeats = clients+1, s.oddSeats-1
	}
	if rest := m.unseated - clients; rest <= s.spare {
		clients, s.spare = m.unseated, s.spare-rest
	}
	if clients == 0 {
		return
	}
	m.wanted[gateway] += clients
	m.unseated -= clients
	s.seated[gateway] += clients
}

func (s *seating) relocations() map[string][]topology.Relocation {
	moves := map[string][]topology.Relocation{}
	sent, received, joinedParts := make([]int, len(s.gateways)), make([]int, len(s.gateways)), 0
	for _, m := range s.machines {
		joinedParts += len(m.parts) - len(m.wanted)
		for i, p := range m.parts {
			staying := min(p.clients, m.wanted[p.gateway])
			m.parts[i].clients -= staying
			m.wanted[p.gateway] -= staying
		}
		for _, to := range slices.Sorted(maps.Keys(m.wanted)) {
			for i, p := range m.parts {
				if clients := min(p.clients, m.wanted[to]); clients > 0 {
					from := s.gateways[p.gateway].Addr
					moves[from] = append(moves[from], topology.Relocation{Crowd: topology.Crowd{Machine: m.id, Clients: clients}, To: s.gateways[to].Addr})
					m.parts[i].clients -= clients
					m.wanted[to] -= clients
					sent[p.gateway] += clients
					received[to] += clients
				}
			}
		}
	}
	if !s.isWorthwhile(sent, received, joinedParts) {
		for _, staying := range s.gateways[:len(s.seated)] {
			delete(moves, staying.Addr)
		}
	}
	return moves
}

// isWorthwhile reports whether a plan clearly evens out the gateways, or clearly gathers the machines.
func (s *seating) isWorthwhile(sent, received []int, joinedParts int) bool {
	least := max(s.share/worthMoving, leastShare/2)
	evens := false
	for i := range s.seated {
		evens = evens || max(sent[i]-received[i], received[i]-sent[i]) > least
	}
	gathers := joinedParts >= len(s.seated) && slices.Max(sent) > least
	return slices.Max(s.seated) >= leastShare && (evens || gathers)
}
