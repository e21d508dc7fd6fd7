package cluster

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/admin"
)

func TestAMajorityOnOneMachineIsPointedOut(t *testing.T) {
	shards := []admin.ShardStatus{{Replicas: []string{"n0", "n1", "n2"}}, {Replicas: []string{"n1", "n2", "n3"}}, {Replicas: []string{"n0"}}}
	// A node is down if its machine is "?".
	for machines, want := range map[string]string{
		"a,a,a,a": "^2 of 3 shards .*: n0, n1, n2, n3.$",
		"a,a,b,c": "^1 of 3 shards .*: n0, n1.$",
		"a,b,c,a": "^$",
		"a,?,?,b": "^$",
		"a,a,a,":  "^$",
	} {
		var members []surveyed
		for i, machine := range strings.Split(machines, ",") {
			members = append(members, surveyed{Member: catalog.Member{Addr: fmt.Sprint("n", i)}})
			if machine != "?" {
				members[i].condition = &condition{Machine: machine}
			}
		}
		require.Regexp(t, want, strings.Join(sharedMachineAdvice(members, shards), ""), machines)
	}
}
