package command

import "github.com/shardline/shardline/internal/core/threshold"

// LargeBatch is the Max from which a Scan or a Take is bulk work, and may have to wait its turn.
var LargeBatch = threshold.Of(256, 4)
