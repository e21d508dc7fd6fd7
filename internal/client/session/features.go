package session

import (
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// groupAsDelay is how release 0.3 refuses a group. Clients check real delays before they send them.
const groupAsDelay = "a delay is from 0 to 366 days"

// explainUnknownFeature gives a node of release 0.3 the refusal that newer ones have for a feature which the
// cluster lacks. That node only calls such a request invalid. The Python client does the same in features.py.
func explainUnknownFeature(request *wire.Request, reply *wire.Reply) {
	explain := func(code, message *string) {
		if errcode.Code(*code) == errcode.Invalid && (isNew(request) || *message == groupAsDelay) {
			*code, *message = string(wire.ErrNeedsUpgrade.Code), wire.ErrNeedsUpgrade.Message
		}
	}
	explain(&reply.Code, &reply.Message)
	for i := range reply.Refusals {
		explain(&reply.Refusals[i].Code, &reply.Refusals[i].Message)
	}
}

func isNew(r *wire.Request) bool {
	if r.Op == wire.OpAdmin {
		return r.Name == admin.SetSpace || r.Name == admin.Pause || r.Name == admin.Unpause
	}
	return r.Op >= wire.OpBag
}
