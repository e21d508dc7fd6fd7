package topology

import "github.com/shardline/shardline/internal/protocol/admin"

// Recoveries is empty unless a recovery has founded some shard again.
func (v *View) Recoveries() admin.Recoveries { return v.state.Bases }
