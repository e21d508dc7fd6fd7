package command

import "github.com/tinylib/msgp/msgp"

// CheckLeader is Done by a leader that has its majority. It is never logged.
type CheckLeader struct{}

// checkLeaderEncoded is two empty lists and false, since release 0.5 takes this kind for a report on no claims.
const checkLeaderEncoded = "\x93\x90\x90\xc2"

//revive:disable:exported

func (*CheckLeader) Kind() Kind   { return KindCheckLeader }
func (*CheckLeader) Msgsize() int { return len(checkLeaderEncoded) }

func (*CheckLeader) MarshalMsg(dst []byte) ([]byte, error) {
	return append(dst, checkLeaderEncoded...), nil
}

func (*CheckLeader) UnmarshalMsg(data []byte) ([]byte, error) { return msgp.Skip(data) }
