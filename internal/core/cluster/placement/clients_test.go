package placement_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster/placement"
	"github.com/shardline/shardline/internal/core/topology"
)

// hall has each gateway's clients, by machine.
type hall []map[topology.Machine]int

// scatter connects clients at random to the first `used` gateways.
func scatter(gateways, used, machines, clientsEach int) hall {
	h, random := make(hall, gateways), rand.New(rand.NewPCG(1, 2))
	for i := range h {
		h[i] = map[topology.Machine]int{}
	}
	for i := range machines * clientsEach {
		h[random.IntN(used)][topology.Machine(i%machines)]++
	}
	return h
}

// move carries out one plan, and counts the clients that moved.
func (h hall) move(adjust func(int, *placement.Gateway)) (moved int) {
	gateways := make([]placement.Gateway, len(h))
	for i, crowds := range h {
		gateways[i].Addr = strconv.Itoa(i)
		for _, machine := range slices.Sorted(maps.Keys(crowds)) {
			gateways[i].Crowds = append(gateways[i].Crowds, topology.Crowd{Machine: machine, Clients: crowds[machine]})
		}
		if adjust != nil {
			adjust(i, &gateways[i])
		}
	}
	for addr, relocations := range placement.MoveClients(gateways) {
		for _, r := range relocations {
			from, _ := strconv.Atoi(addr)
			to, _ := strconv.Atoi(r.To)
			h[from][r.Machine] -= r.Clients
			h[to][r.Machine] += r.Clients
			moved += r.Clients
		}
	}
	for _, crowds := range h {
		maps.DeleteFunc(crowds, func(_ topology.Machine, clients int) bool { return clients == 0 })
	}
	return moved
}

func (h hall) clients(gateway int) (sum int) {
	for _, clients := range h[gateway] {
		sum += clients
	}
	return sum
}

func TestClientsComeToRestEvenlyAndByMachine(t *testing.T) {
	for _, gateways := range []int{3, 4, 12, 25} {
		for _, used := range []int{1, 3, gateways - 1, gateways} {
			for _, machines := range []int{1, 2, 7, 24, 700} {
				each := 8400 / machines
				h := scatter(gateways, used, machines, each)
				for round := 0; h.move(nil) > 0; round++ {
					require.Less(t, round, 2, "%d machines on %d of %d gateways never rest", machines, used, gateways)
				}
				share, crowds := float64(each*machines)/float64(gateways), 0
				for i := range h {
					crowds += len(h[i])
					assert.InEpsilon(t, share, h.clients(i), 0.2, "%d machines on %d of %d gateways", machines, used, gateways)
				}
				assert.LessOrEqual(t, crowds, machines+2*gateways)
			}
		}
	}
}

func TestClientsStayIfLittleWouldBeGained(t *testing.T) {
	assert.Zero(t, scatter(3, 3, 1, 6000).move(nil))
	assert.Zero(t, scatter(3, 1, 1, 40).move(nil))
}

func TestALeavingGatewayGivesUpEvenOneClient(t *testing.T) {
	h := scatter(3, 1, 1, 1)
	h.move(func(i int, g *placement.Gateway) { g.Leaving, g.Zone = i == 0, strconv.Itoa(i) })
	assert.Equal(t, []int{0, 1}, []int{h.clients(0), h.clients(1) + h.clients(2)})
}

func TestClientsKeepToTheirZone(t *testing.T) {
	h := scatter(4, 1, 10, 100)
	h.move(func(i int, g *placement.Gateway) { g.Zone = strconv.Itoa(i / 2) })
	assert.Equal(t, []int{500, 500}, []int{h.clients(0), h.clients(1)})
}

func TestRoundingLeavesNoGatewayEmpty(t *testing.T) {
	gateways := []placement.Gateway{{Addr: "empty"}}
	for i := range 23 {
		gateways = append(gateways, placement.Gateway{Addr: fmt.Sprint(i), Crowds: []topology.Crowd{{Clients: 23}}})
	}
	require.GreaterOrEqual(t, len(placement.MoveClients(gateways)), 20)
}
