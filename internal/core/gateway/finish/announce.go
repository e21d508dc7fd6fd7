package finish

import (
	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// announce declines to hold up other requests for a result that a worker of release 0.5 has yet to store.
// That worker then stores the result before its slot goes on.
type announce struct{ kernel.Request }

func (o *announce) Start() { o.Reply(&wire.Reply{}) }
