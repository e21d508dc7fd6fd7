package link

import "github.com/shardline/shardline/internal/core/topology"

// A memo goes from one gateway to another, outside any stream. It may be lost or arrive twice, so
// it serves only what is displayed. Memos need cluster version 2.

// SendMemo sends a memo to another node's gateway, which gets it in OnMemo.
func (l *Links) SendMemo(to topology.NodeID, memo []byte) {
	// A batch reaches a gateway only if it is marked as an answer.
	l.sendWithTail(route{party: party{to, true}}, header{Flags: isAnswer | isMemo}, nil, memo)
}
