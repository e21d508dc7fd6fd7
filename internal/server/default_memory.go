package server

import (
	"math"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// A machine's nodes get 1/machineShare of its memory, which leaves most to other programs and the file cache.
// Up to fleetBytes, which hold the claims of a million slots, they get 1/smallMachineShare.
const machineShare, smallMachineShare, fleetBytes = 8, 3, 6 << 30

// DefaultMemory is the memory for each of so many nodes on this machine.
func DefaultMemory(nodes int) int64 {
	machine, _ := memlimit.FromSystem() // 0 if it is unknown
	limit, err := memlimit.FromCgroup()
	if err != nil { // There is no cgroup, or it has no limit.
		limit = math.MaxUint64
	}
	return memoryWithin(machine, limit, nodes)
}

// memoryWithin leaves a quarter of a cgroup's limit for overshoot and for the kernel's buffers.
func memoryWithin(machine, limit uint64, nodes int) int64 {
	const mebibyte = 1 << 20
	all := min(machine, limit)
	wanted := max(max(all/machineShare, min(all/smallMachineShare, fleetBytes))/uint64(nodes), DefaultMemoryBytes)
	return int64(max(min(limit/4*3/uint64(nodes), wanted), MinMemoryBytes)) / mebibyte * mebibyte
}
