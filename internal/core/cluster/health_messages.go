package cluster

//go:generate go tool msgp -io=false -tests=false -unexported

// timing measures the round trip to a peer, which sends it back at once as an Echo.
type timing struct {
	// SentAt is the first sender's clock, in nanoseconds.
	SentAt int64
	Echo   bool
	// Copy is set on a second sending, which is not answered.
	Copy bool
	// Lossy is set in an Echo if its connection loses packets.
	Lossy bool
	// Verdict is set while the sender finds the receiver slow.
	Verdict *slowness
}

// slowness compares the round trips to one node with those to others, in nanoseconds.
type slowness struct {
	RoundTrip, Usual int64
	// Lossy says that RoundTrip includes the resending of a lost packet.
	Lossy bool
}
