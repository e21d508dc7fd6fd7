package wire

// A count that finds no match says in [Reply.Past] whether the pattern has had a job that was
// finished or removed. The answer of several shards is the greatest of theirs.
const (
	// PastUntold is the answer of a count that finds a match.
	PastUntold uint8 = iota
	PastNone
	// PastUnknown means that a shard has had jobs in more bags than it keeps track of, or that the
	// pattern's bags have had jobs, and it cannot tell whether one had the pattern's later values.
	PastUnknown
	PastSome
)
