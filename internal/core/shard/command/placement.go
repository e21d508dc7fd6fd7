package command

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// joinsNumbers is among a Move's Keys unless its space splits numbers. A further field would keep release 0.3 from decoding any Move.
var joinsNumbers = SpaceKey{Field: -1}

// NewMove returns a Move to the space with this placement.
func NewMove(to tuple.Placement, priority *uint8) *Move {
	move := &Move{Space: to.Space, Shards: to.Shards, Priority: priority}
	for _, name := range slices.Sorted(maps.Keys(to.Keys)) {
		move.Keys = append(move.Keys, SpaceKey{Name: name, Field: to.Keys[name]})
	}
	if !to.SplitsNumbers {
		move.Keys = append(move.Keys, joinsNumbers)
	}
	return move
}

// Placement is that of the Move's space.
func (m *Move) Placement() tuple.Placement {
	placement := tuple.Placement{Space: m.Space, Shards: m.Shards, Keys: map[string]int{}, SplitsNumbers: true}
	for _, key := range m.Keys {
		if key == joinsNumbers {
			placement.SplitsNumbers = false
		} else {
			placement.Keys[key.Name] = key.Field
		}
	}
	return placement
}
