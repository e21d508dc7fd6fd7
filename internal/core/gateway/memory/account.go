// Package memory has the accounts of a gateway's memory, and shares one of them among the patterns that requests wait for.
package memory

const (
	// RequestBytes is about what a waiting request holds, apart from copies of its pattern and of its other bytes.
	RequestBytes = 1024
	// ShardBytesHeld is about what a call to one of many shards holds, apart from the ShardCopies of its pattern.
	ShardBytesHeld, ShardCopies = 2560, 3
)

// Account is some of a gateway's memory.
type Account struct{ Used, Limit int }

// FannedBytes is what asking so many shards for a pattern holds.
func FannedBytes(shards, patternBytes int) int {
	return shards * (ShardBytesHeld + ShardCopies*patternBytes)
}

// EntryBytes is about what an entry of a table takes in memory, apart from its patterns and tuples.
const EntryBytes = 256
