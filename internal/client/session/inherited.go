package session

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/shardline/shardline/internal/protocol/errcode"
)

// clusterVariable has, in hexadecimal, the cluster of the client on whose behalf this program runs.
// That client's addresses may follow an @. A connection to none of them is then free to use another cluster.
const clusterVariable = "SHARDLINE_CLUSTER"

// inheritedCluster returns the only cluster that a value of clusterVariable allows at these addresses, or 0.
func inheritedCluster(value string, addrs []string) (uint64, error) {
	number, _, _ := strings.Cut(value, "@")
	cluster, err := strconv.ParseUint(cmp.Or(number, "0"), 16, 64)
	if err != nil {
		return 0, errcode.New(errcode.Invalid, "%s is not a cluster's number: %v", clusterVariable, err)
	}
	if isElsewhere(value, addrs) {
		return 0, nil
	}
	return cluster, nil
}

// isElsewhere reports whether a value of clusterVariable has addresses, and none of these.
func isElsewhere(value string, addrs []string) bool {
	_, list, hasAddrs := strings.Cut(value, "@")
	return hasAddrs && !slices.ContainsFunc(SplitAddrs(list), func(addr string) bool { return slices.Contains(addrs, addr) })
}

// ClusterEnv returns the entry of an environment that keeps a program to this session's cluster.
func (s *Session) ClusterEnv() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	addrs := slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.config.Addrs, s.addrs))))
	return fmt.Sprintf("%s=%x@%s", clusterVariable, s.cluster, strings.Join(addrs, ","))
}
