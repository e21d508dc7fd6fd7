// Package process runs a worker's programs so that nothing which they start outlives them or the worker.
//
// Each program leads a session of its own. Whatever it starts stays in that session, even in
// another process group as under timeout(1). Only a daemon leaves it, and on purpose.
package process

import (
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// KillGrace is the time from SIGTERM to SIGKILL.
const KillGrace = 2 * time.Second

// Session is a program and all that it starts.
type Session struct {
	guard   *Guard
	program *exec.Cmd
	// terminate sends SIGTERM, once.
	terminate func() (killAt time.Time)
}

// Start runs a program that was made by [exec.CommandContext]. When that context ends, its whole session gets
// SIGTERM. The caller waits for the program, and then calls End.
func (g *Guard) Start(program *exec.Cmd) (*Session, error) {
	s := &Session{guard: g, program: program, terminate: sync.OnceValue(func() time.Time {
		if signalSessions(map[int]bool{program.Process.Pid: true}, syscall.SIGTERM) == 0 {
			_ = syscall.Kill(-program.Process.Pid, syscall.SIGTERM) // it may have ended
		}
		return time.Now().Add(KillGrace)
	})}
	program.SysProcAttr, program.WaitDelay = processAttributes(), KillGrace
	program.Cancel = func() error { s.terminate(); return nil }
	return s, g.start(program)
}

// End kills what a program has left. If it was cut short, they first get SIGTERM and their grace, and are gone when
// End returns, so that the job's next try cannot meet them.
func (s *Session) End(wasCutShort bool) {
	leader := s.program.Process.Pid
	if wasCutShort {
		awaitSession(leader, s.terminate())
		killSessions(map[int]bool{leader: true})
	}
	_ = syscall.Kill(-leader, syscall.SIGKILL) // the group is usually empty by now
	s.guard.tell(-leader, "")
}

// signalSessions signals the members of the sessions with these leaders, and returns how many it found.
func signalSessions(leaders map[int]bool, signal syscall.Signal) (found int) {
	for _, pid := range processIDs() {
		if leader, err := unix.Getsid(pid); err == nil && leaders[leader] && syscall.Kill(pid, signal) == nil {
			found++
		}
	}
	return found
}

// killSessions looks more than once, since a member may have forked meanwhile.
func killSessions(leaders map[int]bool) {
	const mostRounds = 3 // zombies stay members
	for round, found := 0, len(leaders); round < mostRounds && found > 0; round++ {
		found = signalSessions(leaders, syscall.SIGKILL)
	}
}

// awaitSession waits until no member of a session runs, or until the deadline.
func awaitSession(leader int, deadline time.Time) {
	const poll = 10 * time.Millisecond
	runs := func(pid int) bool {
		session, err := unix.Getsid(pid)
		return err == nil && session == leader && !isZombie(pid)
	}
	for time.Now().Before(deadline) {
		pids := processIDs()
		member := slices.IndexFunc(pids, runs)
		if member < 0 {
			return
		}
		for runs(pids[member]) && time.Now().Before(deadline) {
			time.Sleep(poll)
		}
	}
}
