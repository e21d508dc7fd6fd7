package cluster

//go:generate go tool msgp -io=false -tests=false -unexported

// timing measures the round trip to a peer, which sends it back at once as an Echo.
type timing struct {
	// SentAt is the first sender's clock, in nanoseconds.
	SentAt int64
	Echo   bool
	// Verdict is set while the sender finds the receiver slow.
	Verdict *slowness
}

// slowness compares the round trips to one node with those to others, in nanoseconds.
type slowness struct {
	RoundTrip, Usual int64
}
