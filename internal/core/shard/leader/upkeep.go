package leader

// Time decides only when the leader proposes an expiry or drops old records. What
// then happens is decided by the log.

type upkeep struct{ forgetting forgetting }

func (l *leader) startUpkeep() {
	l.startLeases()
	l.scheduleForgetting()
}

func (l *leader) tickUpkeep() {
	now := l.now()
	if now >= l.leases.nextCheck {
		l.checkLeases()
		l.server.DropSilent()
		l.dropIdleListings()
	}
	l.tickForgetting()
}
