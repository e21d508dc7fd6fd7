package envelope

import (
	"encoding/binary"

	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Stamp is the first part of a message, after the byte that holds the cluster version.
type Stamp struct {
	// Present is false in a message of version 1.
	Present bool
	// Vouched is set if the sender's replicas have been vouched for since it started.
	Vouched bool
	// From is the sender's start, and To is the receiver's latest that the sender knows of.
	From, To consensus.Start
}

const (
	// StampBytes includes the byte of the cluster version.
	StampBytes = 2 + 2*8
	// Headroom is the space before the body of a message that is being built.
	Headroom = StampBytes + headerBytes
)

// OpenStamp splits a message into its stamp, if it has one, and the rest.
func OpenStamp(msg []byte) (s Stamp, rest []byte) {
	if len(msg) < StampBytes || msg[0] < wire.Version2 {
		return s, msg
	}
	return Stamp{
		Present: true, Vouched: msg[1] != 0,
		From: consensus.Start(binary.BigEndian.Uint64(msg[2:])), To: consensus.Start(binary.BigEndian.Uint64(msg[10:])),
	}, msg[StampBytes:]
}

// Put writes the stamp into the room that Header.AppendTo has left for it.
func (s Stamp) Put(msg []byte, version uint32) {
	msg[0], msg[1] = byte(version), 0
	if s.Vouched {
		msg[1] = 1
	}
	binary.BigEndian.PutUint64(msg[2:], uint64(s.From))
	binary.BigEndian.PutUint64(msg[10:], uint64(s.To))
}
