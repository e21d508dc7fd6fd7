package leader

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// followClusterVersion brings the shard's log up to the version in this node's catalog.
func (l *leader) followClusterVersion() {
	if view := l.term.Links.View(); view != nil {
		l.reachVersion(view.ClusterVersion)
	}
}

// reachVersion logs Version, unless an earlier entry has this version or a later one. It precedes every
// proposal, so a log that a release before 0.5 has left is raised before anything is added to it.
func (l *leader) reachVersion(version uint32) {
	if version = max(version, wire.OldestVersion); version > l.logVersion() {
		l.log.version = version
		l.proposeOwn(&command.Version{Number: version})
	}
}

// logVersion is the version in which the next command is logged.
func (l *leader) logVersion() uint32 { return max(l.log.version, l.machine.Version()) }
