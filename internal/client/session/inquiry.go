package session

import (
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

var errMissedItsSpace = errcode.New(errcode.NoSpace, "the space was dropped or emptied")

// inquires takes a final reply if that starts or ends an inquiry. A node's "no_space" says nothing
// of a write's copies on earlier connections, so the session asks whether one of them ran.
func (s *Session) inquires(c *call, reply *wire.Reply) bool {
	switch request := &c.request; {
	case request.IsInquiry() && reply.Code == "":
		s.end(c, errMissedItsSpace)
	case request.IsInquiry():
		s.end(c, wire.ErrDroppedMeanwhile)
	case errcode.Code(reply.Code) == errcode.NoSpace && c.sentOn != s.conn && request.Op.OutlastsItsSpace() && !c.orphan && request.LeavesTrace():
		request.Check = true
		s.send(c)
	default:
		return false
	}
	return true
}
