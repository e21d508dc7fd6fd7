package admin

import (
	"fmt"

	"github.com/dustin/go-humanize"
)

// SetSpace changes a space's quota or share. Its body is a SpaceChange, it answers with the Space, and it needs cluster version 4.
const SetSpace = "space.set"

// SpaceChange leaves as it is what is absent.
type SpaceChange struct {
	Name string `json:"name"`
	// MaxBytes of 0 ends the quota.
	MaxBytes *int64  `json:"max_bytes,omitempty"`
	Share    *int    `json:"share,omitempty"`
	Version  Version `json:"version,omitempty"`
}

// QuotaAdvice is empty unless the space is known to be full, or so nearly that its writes may be refused.
func (s Space) QuotaAdvice() string {
	if s.MaxBytes == 0 || s.Bytes == nil || *s.Bytes < s.MaxBytes-s.MaxBytes/50 {
		return ""
	}
	return fmt.Sprintf("The space %q holds %s of its quota of %s, so it refuses writes, and at a quarter more, claims too. "+
		"Drain it, or raise its quota with `shardline space set`.", s.Name, humanize.IBytes(uint64(*s.Bytes)), humanize.IBytes(uint64(s.MaxBytes)))
}

// SpaceQuery is the body of ListSpaces, if that has one.
type SpaceQuery struct {
	// Sizes asks for each space's Bytes, which takes a call to every shard.
	Sizes bool `json:"sizes,omitempty"`
	// Name asks for that space alone, with its Version and no size. Its ID is 0 if it does not exist. Nodes before release 0.6 ignore it.
	Name string `json:"name,omitempty"`
	// Cached is content with the node's own copy of the catalog, and gets no sizes.
	Cached bool `json:"cached,omitempty"`
}

// Pause and Unpause stop claims and let them go on. Their body is a PauseChange, they answer with the Space, and they need cluster version 4.
const Pause, Unpause = "bag.pause", "bag.unpause"

// PauseChange names a space, and some of its bags by an encoded pattern that has no value after its first field.
type PauseChange struct {
	Name    string `json:"name"`
	Pattern []byte `json:"pattern"`
	// ForMillis, unless it is 0, has a pause end by itself. It needs cluster version 6.
	ForMillis uint64  `json:"for_ms,omitempty"`
	Version   Version `json:"version,omitempty"`
}
