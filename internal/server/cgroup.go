package server

import "github.com/KimMachineGun/automemlimit/memlimit"

// DefaultMemory is DefaultMemoryBytes, or less if the process's cgroup would not allow that to each of so many nodes.
func DefaultMemory(nodes int) int64 {
	limit, err := memlimit.FromCgroup()
	if err != nil { // There is no cgroup, or it has no limit.
		return DefaultMemoryBytes
	}
	return memoryWithin(limit, nodes)
}

// memoryWithin leaves a quarter of a cgroup's limit for overshoot and for the kernel's buffers.
func memoryWithin(limit uint64, nodes int) int64 {
	const mebibyte = 1 << 20
	return int64(max(min(limit/4*3/uint64(nodes), DefaultMemoryBytes), MinMemoryBytes)) / mebibyte * mebibyte
}
