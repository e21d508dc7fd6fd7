// Package envelope is what goes before the body of each message between nodes.
package envelope

import (
	"encoding/binary"

	"github.com/shardline/shardline/internal/core/consensus"
)

// protocol is the first byte of a header. From cluster version 2 on, a message
// to a member has a stamp before that, whose first byte is the cluster version.
const protocol = 1

// Kind says what follows a header.
type Kind uint8

const (
	App          Kind = iota + 1 // the App's bytes
	Raft                         // package consensus's bytes
	Heartbeat                    // liveness.Heartbeat
	Hello                        // hello
	Referral                     // referral
	Stranger                     // nothing: the sender is in another cluster
	Report                       // report
	Pull                         // pull
	News                         // news
	Ask                          // ask
	Answer                       // answer
	WhoLeads                     // whoLeads
	Leaders                      // leaders
	Handover                     // leaders, as they should be
	Survey                       // survey
	Condition                    // condition
	BackupOrder                  // backup.Order
	BackupReply                  // backup.Reply
	Refused                      // nothing: its stamp shows what was wrong with the receiver's
	Timing                       // liveness.Timing
	Succession                   // succession
	Inquiry                      // inquiry
	Testimony                    // testimony
	OutOfRoom                    // nothing: the sender is in the last bytes of its disk
	Announcement                 // only from release 0.5, and ignored
	Announced                    // likewise
)

// Header starts every message, so that none is taken for another cluster's or
// for one to an earlier owner of the address.
type Header struct {
	Kind   Kind
	Branch uint64 // zero from a node that is in no cluster
	From   consensus.NodeID
	To     consensus.NodeID // zero for whoever has the address
}

const headerBytes = 2 + 3*8

// AppendTo also leaves room for a stamp, before the header.
func (e Header) AppendTo(dst []byte) []byte {
	dst = append(dst, make([]byte, StampBytes)...)
	dst = append(dst, protocol, byte(e.Kind))
	dst = binary.BigEndian.AppendUint64(dst, e.Branch)
	dst = binary.BigEndian.AppendUint64(dst, uint64(e.From))
	return binary.BigEndian.AppendUint64(dst, uint64(e.To))
}

// Open splits a message without a stamp into its header and its body.
func Open(msg []byte) (e Header, body []byte, ok bool) {
	if len(msg) < headerBytes || msg[0] != protocol {
		return e, nil, false
	}
	return Header{
		Kind: Kind(msg[1]), Branch: binary.BigEndian.Uint64(msg[2:]),
		From: consensus.NodeID(binary.BigEndian.Uint64(msg[10:])), To: consensus.NodeID(binary.BigEndian.Uint64(msg[18:])),
	}, msg[headerBytes:], true
}
