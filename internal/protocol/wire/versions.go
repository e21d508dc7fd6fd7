package wire

import (
	"github.com/shardline/shardline/internal/protocol/errcode"
)

// A cluster version says what all of a cluster's nodes can follow, and so what requests,
// logs and data folders may hold. It only ever rises.
const (
	// Version1 is what release 0.1 follows.
	Version1 = 1
	// Version2 is what release 0.2 follows.
	Version2 = 2
	// Version3 is what release 0.3 follows.
	Version3 = 3
	// Version4 is what release 0.4 follows.
	Version4 = 4
	// Version5 is what release 0.5 follows.
	Version5 = 5
	// Version6 is what release 0.6 follows.
	Version6 = 6
	// Version7 is what release 0.7 follows. docs/internals/formats.md lists what each version adds.
	Version7 = 7
	// OldestVersion is the lowest cluster version at which this build serves. It raises older data to that as it opens them.
	OldestVersion = Version5
	// LatestVersion is the highest cluster version that this build can follow.
	LatestVersion = Version7
)

// ErrNeedsUpgrade refuses a feature of version 6 while the cluster has version 5.
var ErrNeedsUpgrade = errcode.New(errcode.Version, "this feature needs release 0.6 on every node; "+
	"upgrade the nodes, and try again once `shardline status` shows cluster version 6")

// OrVersion1 reads a cluster version from a field that release 0.1 leaves out.
func OrVersion1(version uint32) uint32 { return max(version, Version1) }

// CheckRelease refuses the libraries of releases 0.2 to 0.4, which name their machine and process. Those of 0.5 also set
// Confirms, and later ones Losses. Those of 0.1 say no more than any small client of the protocol does, and are served as such.
func (h *Hello) CheckRelease() error {
	if h.Machine != "" && h.Process != 0 && !h.Confirms && !h.Losses {
		return errcode.New(errcode.Version, "this cluster no longer serves the libraries and commands of releases before 0.5; upgrade them. "+
			"A client of your own must set losses in its hello, or leave out machine")
	}
	return nil
}
