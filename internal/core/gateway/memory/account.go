package gateway

const (
	// requestBytes is about what a waiting request holds, apart from copies of its pattern and of its other bytes.
	requestBytes = 1024
	// shardBytesHeld is about what a call to one of many shards holds, apart from the shardCopies of its pattern.
	shardBytesHeld, shardCopies = 2560, 3
)

// account is some of a gateway's memory.
type account struct{ used, limit int }

// fannedBytes is what asking so many shards for a pattern holds.
func fannedBytes(shards, patternBytes int) int {
	return shards * (shardBytesHeld + shardCopies*patternBytes)
}

// entryBytes is about what an entry of a table takes in memory, apart from its patterns and tuples.
const entryBytes = 256
