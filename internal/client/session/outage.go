package session

import (
	"fmt"
	"time"
)

const (
	// quietOutage is how long a session keeps an outage to itself. Most end sooner.
	quietOutage = 5 * time.Second
	// reminderEvery is how often it says that an outage goes on.
	reminderEvery = time.Minute
)

// outage is a time in which the session has no node that can serve it.
type outage struct {
	on                bool
	since, nextLogged time.Duration
	logged            bool
	// earlier is the length of all the outages that have ended.
	earlier time.Duration
}

// noteTrouble notes that no node serves the session, and logs that if it has lasted.
func (s *Session) noteTrouble(why error) {
	o, at := &s.outage, now()
	if !o.on {
		*o = outage{on: true, since: at, nextLogged: at + quietOutage, earlier: o.earlier}
	}
	if at >= o.nextLogged {
		o.logged, o.nextLogged = true, at+reminderEvery
		s.log("the cluster has been out of reach for %v, and the client keeps trying: %v", (at - o.since).Round(time.Second), why)
	}
}

// noteAlive follows a greeting or a pong. It ends an outage unless nodes have just said that they are cut off.
func (s *Session) noteAlive() {
	if s.moves.heardAt == 0 || now()-s.moves.heardAt > quietOutage {
		s.noteServed()
	}
}

// noteServed ends an outage.
func (s *Session) noteServed() {
	if o := s.outage; o.logged {
		s.log("the cluster is back after %v", (now() - o.since).Round(time.Second))
	}
	s.outage = outage{earlier: s.timeInOutages()}
}

// TimeInOutages returns how long the session has had no node that could serve it, in all.
func (s *Session) TimeInOutages() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.timeInOutages()
}

func (s *Session) timeInOutages() time.Duration {
	if s.outage.on {
		return s.outage.earlier + now() - s.outage.since
	}
	return s.outage.earlier
}

// Log tells the user of something that holds up the work.
func (s *Session) Log(format string, args ...any) {
	if s.config.Log != nil {
		s.config.Log(fmt.Sprintf(format, args...))
	}
}

// log never waits for a slow log, since its callers hold the lock.
func (s *Session) log(format string, args ...any) {
	if s.config.Log != nil && s.err == nil {
		go s.config.Log(fmt.Sprintf(format, args...))
	}
}
