package process

import (
	"sync"
	"syscall"
)

// A script may die of a signal at once, while the program that it has started goes on. Only a parent learns how a
// process ends, so the worker adopts orphans. It does so only while it is stopping a session, since it collects no others.

// adopters counts the sessions that need that.
var adopters struct {
	sync.Mutex
	count int
}

func countAdopters(change int) {
	adopters.Lock()
	defer adopters.Unlock()
	adopters.count += change
	setAdopting(adopters.count > 0)
}

// adopt comes before each signal.
func (s *Session) adopt() {
	if s.HearsOrphans && !s.isAdopting.Swap(true) {
		countAdopters(1)
	}
}

// collectOrphans must follow the collection of the program and its witness.
func (s *Session) collectOrphans() {
	if !s.isAdopting.Load() {
		return
	}
	defer countAdopters(-1)
	for _, pid := range membersOf(s.leaders) {
		var status syscall.WaitStatus
		if found, _ := syscall.Wait4(pid, &status, syscall.WNOHANG, nil); found == pid {
			s.Orphans = append(s.Orphans, status)
		} else if found == 0 { // It has only just been killed.
			s.Orphans = append(s.Orphans, syscall.WaitStatus(syscall.SIGKILL))
			go func() { _, _ = syscall.Wait4(pid, nil, 0, nil) }()
		}
	}
}
