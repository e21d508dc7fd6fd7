package leader

import "github.com/shardline/shardline/internal/core/shard/command"

// followClusterVersion brings the shard's log up to the version in this node's catalog.
func (l *leader) followClusterVersion() {
	if view := l.host.links.View(); view != nil {
		l.reachVersion(view.ClusterVersion)
	}
}

// reachVersion logs Version, unless an earlier entry has this version or a later one.
func (l *leader) reachVersion(version uint32) {
	if version > l.logVersion() {
		l.proposeOwn(&command.Version{Number: version})
		l.log.version = version
	}
}

// logVersion is the version in which the next command is logged.
func (l *leader) logVersion() uint32 { return max(l.log.version, l.machine.Version()) }
