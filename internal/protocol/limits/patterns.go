package limits

// OpenPatternBytes is how much of a core's memory, which is half of its node's, the open patterns of one
// gateway may hold. That is a quarter. Where enough is left for other uses, it is room for 5,000 patterns on 64 shards.
func OpenPatternBytes(memory int) int {
	const usualPatterns, otherUses = 832 << 20, 192 << 20
	return max(memory/4, min(usualPatterns, memory-otherUses))
}

// WaitingBytes is how much of a core's memory its waiting requests may hold. That is a quarter, but
// even the smallest node has room for one client's Slots with small patterns.
func WaitingBytes(memory int) int {
	const oneClient, otherUses = 24 << 20, 40 << 20
	return max(memory/4, min(oneClient, memory-otherUses))
}
