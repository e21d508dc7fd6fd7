package link

import "github.com/shardline/shardline/internal/core/topology"

// A note goes from one gateway to another, outside any stream. It may be lost or arrive twice, so
// it serves only what is displayed. Notes need cluster version 2.

// SendNote sends a note to another node's gateway, which gets it in OnNote.
func (l *Links) SendNote(to topology.NodeID, note []byte) {
	// A batch reaches a gateway only if it is marked as an answer.
	l.sendWithTail(route{party: party{to, true}}, header{Flags: isAnswer | isNote}, nil, note)
}
