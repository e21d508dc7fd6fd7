package leader

import "github.com/shardline/shardline/internal/core/shard/command"

// NodeLoad is what gateways are told.
func (h *Host) NodeLoad() command.NodeLoad { return h.node.Budget.NodeLoad() }
