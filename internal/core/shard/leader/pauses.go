package leader

import (
	"slices"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
)

// pauseForSearch keeps a Settle's claims from running out while the leader searches for that Settle.
func (l *leader) pauseForSearch(c *call) {
	l.pauseLeases(c.settle().Claims...)
	l.leases.searching = append(l.leases.searching, c)
}

// pauseLeases has the claims' leases and maximum ages start again at the next check.
func (l *leader) pauseLeases(secrets ...uint64) {
	for _, secret := range secrets {
		if t := l.timerOf(secret); t != nil {
			t.running = false
			l.lookAgainBy(t, l.leases.nextCheck)
		}
	}
}

// pauseLeasesOfFinishes charges no worker for the time that its finish waits here: neither on
// the job that it has done, nor on the next one, which it has not seen yet.
func (l *leader) pauseLeasesOfFinishes() {
	l.leases.searching = slices.DeleteFunc(l.leases.searching, func(c *call) bool { return c.preSearches == 0 && c.place == nil })
	for _, c := range l.leases.searching {
		l.pauseLeases(c.settle().Claims...)
	}
	for _, sender := range l.senders.active {
		l.pauseStandbys(sender)
		for _, finish := range sender.finishes {
			if finish.call.Kind == command.KindSettle {
				l.holdNextJobs(finish)
			}
		}
	}
}

// holdNextJobs stands in for the gateway, which learns of the next jobs only with the finish's answer.
func (l *leader) holdNextJobs(finish *pendingFinish) {
	c, answer, claims := finish.call, &finish.answer, false
	for i := range 1 + len(answer.Others) {
		next := answer.OutcomeOf(i)
		claims = claims || next.Count > 0
		for n := uint64(0); n < next.Count && !c.withdrawn; n++ {
			l.noteConnected(next.Secret+n, c.ticket.Caller())
			l.pauseLeases(next.Secret + n)
		}
	}
	if !c.withdrawn || !claims {
		return
	}
	// Only the gateway knows whether its workers have gone, so it gets the claims now. The
	// answer to a withdrawn call reaches no client.
	for i := range 1 + len(answer.Others) {
		next := answer.OutcomeOf(i)
		*next = command.Outcome{Status: command.Cancelled, Count: next.Count, Secret: next.Secret}
	}
	c.ticket.Answer(answer)
	c.ticket, *answer = link.Ticket{}, command.Answer{}
}
