package wire

// A cluster version says what all of a cluster's nodes can follow, and so what requests,
// logs and data folders may hold. It only ever rises.
const (
	// Version1 is what release 0.1 follows.
	Version1 = 1
	// Version2 adds shared claims.
	Version2 = 2
	// LatestVersion is the highest cluster version that this build can follow.
	LatestVersion = Version2
)

// OrVersion1 reads a cluster version from a field that release 0.1 leaves out.
func OrVersion1(version uint32) uint32 { return max(version, Version1) }
