package announced

import "github.com/shardline/shardline/internal/protocol/wire"

//go:generate go tool msgp -io=false -tests=false

// Post brings an announcement, or its withdrawal, from the worker's node to every member.
type Post struct {
	// Serial is repeated by the Receipt.
	Serial       uint64
	Space        string
	Announcement wire.Announcement
}

// Receipt says that a member has an announcement on its board.
type Receipt struct {
	Serial uint64
}
