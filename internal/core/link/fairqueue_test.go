package link

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
)

func heldCall(client uint64, units int) *Call {
	return &Call{command: &command.Out{}, stream: new(stream), origin: Origin{Client: client}, Cost: command.Cost{Units: units}}
}

// unitsUntilServed keeps so many clients waiting, each with one call, and returns what is served until the last of these calls.
func unitsUntilServed(crowd, unitsEach int, calls ...*Call) (units int) {
	q, clients := new(fairQueue), uint64(1000)
	arrive := func() {
		clients++
		q.push(heldCall(clients, unitsEach))
	}
	for range crowd {
		arrive()
	}
	for _, call := range calls {
		q.push(call)
	}
	for left := len(calls); left > 0; {
		call := q.pop()
		if units += call.Units; call.origin.Client > 1000 {
			arrive()
		} else {
			left--
		}
	}
	return units
}

func TestAClientWithSeveralCallsKeepsUpWithNewcomersThatHaveOneLargeCallEach(t *testing.T) {
	const crowd, settle = 500, 40
	calls := []*Call{heldCall(1, settle), heldCall(1, settle)}
	for range settle {
		calls = append(calls, heldCall(1, 1))
	}
	require.LessOrEqual(t, unitsUntilServed(crowd, settle, calls...), 5*crowd*settle, "it has three turns' worth")
}

func TestOneClientsLargeCallsDoNotLengthenTheRoundsOfSmallOnes(t *testing.T) {
	const crowd = 200
	q := new(fairQueue)
	for range 200 {
		q.push(heldCall(0, 60))
		for client := range uint64(crowd) {
			q.push(heldCall(1+client, 1))
		}
	}
	for q.size > 2*crowd {
		light, units := heldCall(1000, 1), 0
		for q.push(light); light.HeldBack(); {
			units += q.pop().Units
		}
		require.Less(t, units, 5*crowd)
	}
}

func TestHeldCallsGoByTheSharesOfTheirSpaces(t *testing.T) {
	var queue fairQueue
	for i := range uint64(1000) {
		queue.push(&Call{origin: Origin{Space: 1, Client: i}, stream: new(stream), command: new(command.Out), Cost: command.Cost{Units: 2}})
		queue.push(&Call{origin: Origin{Space: 2, Share: 3}, stream: new(stream), command: new(command.Out), Cost: command.Cost{Units: 2}})
	}
	served := map[uint64]int{}
	for range 400 {
		served[queue.pop().origin.Space]++
	}
	require.InDelta(t, 300, served[2], 2)
}
