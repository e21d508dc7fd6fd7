package cluster

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// The cluster version rises in two steps. When every member reports that it supports a
// later one, the catalog's leader asks them all to mark their folders, which older
// programs then refuse. Only when all have done so does it log the raise. So no member can
// go back to an older program between its report and the raise.
//
// An older program can still be started on an old copy of a folder. It then hears nothing,
// because messages between members start with the cluster version.
//
// No node that is heard follows less than wire.OldestVersion. So a folder of a release before 0.5 is marked
// with that as it is opened, and its catalog is raised that far without waiting for any member.

// supports is the highest cluster version that this node can follow.
func (c *Cluster) supports() uint32 { return cmp.Or(c.config.Supports, wire.LatestVersion) }

// version is the cluster version, as far as this node knows.
func (c *Cluster) version() uint32 {
	if c.state == nil {
		return c.oldestVersion()
	}
	return max(c.state.ClusterVersion, c.oldestVersion())
}

func (c *Cluster) oldestVersion() uint32 { return min(c.supports(), wire.OldestVersion) }

// markOldFolder must succeed before the node logs anything that the folder's release would misread.
func (c *Cluster) markOldFolder() error {
	if !c.me.Joined || c.me.Marked >= c.oldestVersion() {
		return nil
	}
	c.me.Marked = c.oldestVersion()
	if err := c.folder.WriteIdentity(c.me); err != nil {
		return fmt.Errorf("upgrading the data folder: %w", err)
	}
	return nil
}

// versionRefusal says why the sender of a hello is too old to join. It is empty if it is not.
func (c *Cluster) versionRefusal(m *hello) string {
	needed := c.version()
	if catalogLeadership := c.catalogLeadership(); catalogLeadership != nil {
		needed = max(needed, catalogLeadership.raising)
	}
	if supported := wire.OrVersion1(m.Supports); supported < needed {
		return fmt.Sprintf("it has cluster version %d, and this program follows only version %d; use a newer one", needed, supported)
	}
	return ""
}

// foundingVersion is the highest version that a founder and all its candidates support.
func (s *seeker) foundingVersion() uint32 {
	version := s.c.supports()
	for _, other := range s.candidates {
		version = min(version, wire.OrVersion1(other.supports))
	}
	return version
}

// tickVersion takes the steps of a raise.
func (o *catalogLeadership) tickVersion() {
	c := o.c
	if max(c.state.ClusterVersion, o.raising) < c.oldestVersion() {
		o.raise(c.oldestVersion())
		return
	}
	if max(c.version(), o.raising) >= c.supports() {
		return
	}
	supported := min(c.supports(), c.backupsSupport())
	marked := supported
	for _, member := range c.state.Members {
		id := NodeID(member.ID)
		if !o.isUp(id) {
			o.agreed = 0
			return
		}
		supported, marked = min(supported, o.members[id].supports), min(marked, o.members[id].marked)
	}
	o.agreed = supported
	// A node that is about to join has not been asked, and a setting may begin an older program's backups.
	mayObject := func(p pendingChange) bool {
		return p.change.Kind == catalog.Join || p.change.Kind == catalog.PutSetting
	}
	if marked <= max(c.version(), o.raising) || slices.ContainsFunc(o.queued, mayObject) || slices.ContainsFunc(o.proposed, mayObject) {
		return
	}
	o.raise(marked)
}

func (o *catalogLeadership) raise(version uint32) {
	if o.amendSettings() && o.enqueue(pendingChange{change: catalog.Change{Kind: catalog.Raise, ClusterVersion: version}}) {
		o.raising = version
		o.c.log.Info("raising the cluster version", "version", version)
	}
}

// amendSettings queues what Config.AmendSetting changes. It reports false if it must be called
// again, because an amendment could overwrite a change that is on its way.
func (o *catalogLeadership) amendSettings() bool {
	amend := o.c.config.AmendSetting
	if amend == nil {
		return true
	}
	changesSetting := func(p pendingChange) bool { return p.change.Setting != nil }
	if slices.ContainsFunc(o.queued, changesSetting) || slices.ContainsFunc(o.proposed, changesSetting) {
		return false
	}
	for _, setting := range o.c.View().Settings() {
		if amended := amend(setting); amended != setting {
			o.enqueue(pendingChange{change: catalog.Change{Kind: catalog.PutSetting, Setting: (*catalog.Setting)(&amended)}})
		}
	}
	return true
}
