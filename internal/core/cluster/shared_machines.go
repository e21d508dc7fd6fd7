package cluster

import (
	"fmt"

	"github.com/shardline/shardline/internal/protocol/admin"
)

// sharedMachineAdvice warns if the failure of one machine would take a majority of some shard's replicas.
// It says nothing of a trial cluster, which it knows by a member that names no machine.
func sharedMachineAdvice(members []surveyed, shards []admin.ShardStatus) []string {
	machineOf := map[string]string{}
	for _, m := range members {
		if m.condition == nil {
			continue
		}
		if m.Machine == "" {
			return nil
		}
		machineOf[m.Addr] = m.Machine
	}
	exposed, crowded := 0, map[string]bool{}
	for _, shard := range shards {
		copies := map[string]int{}
		for _, addr := range shard.Replicas {
			machine := machineOf[addr]
			if copies[machine]++; machine != "" && len(shard.Replicas) > 1 && copies[machine] == len(shard.Replicas)/2+1 {
				exposed, crowded[machine] = exposed+1, true
			}
		}
	}
	if exposed == 0 {
		return nil
	}
	return []string{fmt.Sprintf("%d of %d shards have a majority of their replicas on one machine, whose failure would stop them and could lose their data. "+
		"Run these nodes on different machines: %s.", exposed, len(shards), name(members, func(m surveyed) bool { return crowded[machineOf[m.Addr]] }))}
}
