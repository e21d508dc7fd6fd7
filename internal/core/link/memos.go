package link

import "github.com/shardline/shardline/internal/core/topology"

// A memo goes from one gateway to another, outside any stream. It may be lost or arrive twice, so
// it serves only what is displayed, and what saves time. Memos need cluster version 2.

// SendMemo sends a memo to another node's gateway, which gets it in OnMemo.
func (l *Links) SendMemo(to topology.NodeID, memo []byte) {
	// A batch reaches a gateway only if it is marked as an answer.
	l.sendWithTail(route{party: party{to, true}}, header{Flags: isAnswer | isMemo}, nil, memo)
}

func (l *Links) receiveMemo(from topology.NodeID, memo []byte) {
	if len(memo) > 0 && memo[0] == '[' && l.OnTrails != nil {
		l.OnTrails(memo)
	} else if l.OnMemo != nil {
		l.OnMemo(from, memo)
	}
}
