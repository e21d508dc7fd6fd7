package cluster

import (
	"log/slog"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/admin"
)

// logChanges tells the operator how one version of the catalog differs from the one before.
// It names a setting and leaves out its value, which for a token holds a hash.
func logChanges(log *slog.Logger, before, after *catalog.State) {
	// In a large cluster, every node would otherwise log every other one's joining.
	if len(after.Members) <= topology.LargeCluster {
		for _, member := range missingFrom(before.Members, after.Members) {
			log.Info("a member is new or has changed", "addr", member.Addr, "id", catalog.MemberName(member.ID), "state", memberStates[member.State])
		}
	}
	for _, member := range before.Members {
		if after.Member(member.ID) == nil {
			log.Info("a former node has left the cluster for good", "addr", member.Addr, "nodes", len(after.Members))
		}
	}
	oldSpaces, newSpaces := spaceNames(before), spaceNames(after)
	for _, space := range missingFrom(newSpaces, oldSpaces) {
		log.Info("a space was dropped, or emptied for a new one of its name", "space", space.name, "id", space.id)
	}
	for _, space := range missingFrom(oldSpaces, newSpaces) {
		log.Info("a space was created", "space", space.name, "id", space.id)
	}
	for _, setting := range missingFrom(before.Settings, after.Settings) {
		if !strings.HasPrefix(setting.Key, admin.DropPrefix) && setting.Key != admin.BackupMarkKey {
			log.Info("a token or setting was made, changed or revoked", "key", setting.Key)
		}
	}
}

type spaceName struct {
	id   uint64
	name string
}

func spaceNames(state *catalog.State) (names []spaceName) {
	for _, space := range state.Spaces {
		names = append(names, spaceName{space.ID, space.Name})
	}
	return names
}

// missingFrom returns the items that are not in known.
func missingFrom[T comparable](known, items []T) []T {
	if slices.Equal(known, items) {
		return nil
	}
	isKnown := make(map[T]bool, len(known))
	for _, item := range known {
		isKnown[item] = true
	}
	return slices.DeleteFunc(slices.Clone(items), func(item T) bool { return isKnown[item] })
}
