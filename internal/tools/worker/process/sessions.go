// Package process runs a worker's programs so that nothing which they start outlives them or the worker.
//
// Each program leads a session of its own. Whatever it starts stays in that session, even in
// another process group as under timeout(1). Only a daemon leaves it, and on purpose.
package process

import (
	"cmp"
	"errors"
	"maps"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// KillGrace is the usual time from SIGTERM to SIGKILL.
const KillGrace = 2 * time.Second

// Stopping says how a program is stopped.
type Stopping struct {
	// WithDescendants also stops each session that a member's child is in.
	WithDescendants bool
	// Grace returns the time from SIGTERM to SIGKILL.
	Grace func() time.Duration
	// Around must call send, which sends a signal.
	Around func(send func())
	// HearsOrphans asks for [Session.Orphans].
	HearsOrphans bool
}

// Session is a program and all that it starts.
type Session struct {
	Stopping
	guard   *Guard
	program *exec.Cmd
	// leaders has that of the program's session, and of any others that terminate has found.
	leaders map[int]bool
	// terminate sends SIGTERM, once.
	terminate func() (killAt time.Time)
	// wasTerminated is set by that, and isAdopting by the first signal.
	wasTerminated, isAdopting atomic.Bool
	// Orphans says, after End, how the processes ended whose parents had left after the first signal.
	Orphans []syscall.WaitStatus
}

// Start runs a program that was made by [exec.CommandContext]. When that context ends, its whole session gets SIGTERM.
// The caller waits for the program, and then calls End.
func (g *Guard) Start(program *exec.Cmd, stopping Stopping) (*Session, error) {
	s := &Session{Stopping: stopping, guard: g, program: program}
	s.terminate = sync.OnceValue(func() time.Time {
		if s.leaders = map[int]bool{program.Process.Pid: true}; s.WithDescendants {
			addDescendants(s.leaders)
		}
		members := inOrderOfStart(membersOf(s.leaders), program.Process.Pid)
		s.wasTerminated.Store(true)
		s.adopt()
		s.Around(func() {
			if signalEach(members, syscall.SIGTERM) == 0 {
				_ = syscall.Kill(-program.Process.Pid, syscall.SIGTERM) // it may have ended
			}
		})
		return time.Now().Add(s.Grace())
	})
	program.SysProcAttr = processAttributes()
	program.Cancel = func() error {
		time.AfterFunc(time.Until(s.terminate()), func() { _ = program.Process.Kill() }) // That does nothing once it has been collected.
		return nil
	}
	return s, g.start(program, s.WithDescendants)
}

// Signal signals only the program itself.
func (s *Session) Signal(signal syscall.Signal) {
	s.adopt()
	s.Around(func() { _ = s.program.Process.Signal(signal) }) // It may have ended.
}

// WasTerminated reports whether the whole session has had SIGTERM.
func (s *Session) WasTerminated() bool { return s.wasTerminated.Load() }

// IsOver reports whether no member runs any more.
func (s *Session) IsOver() bool {
	return !slices.ContainsFunc(membersOf(map[int]bool{s.program.Process.Pid: true}), func(pid int) bool { return !isZombie(pid) })
}

// HasExited reports whether the program itself has ended, even if it has not been collected.
func (s *Session) HasExited() bool {
	return isZombie(s.program.Process.Pid) && threadsOf(s.program.Process.Pid) <= 1 || errors.Is(s.program.Process.Signal(syscall.Signal(0)), os.ErrProcessDone)
}

// End kills what a program has left. If it was cut short, they first get SIGTERM and their grace, and are gone when
// End returns, so that the job's next try cannot meet them. It reports whether all of them then ended within that grace.
func (s *Session) End(wasCutShort bool) (haveLeft bool) {
	leader, scope := s.program.Process.Pid, ""
	if wasCutShort {
		if s.leaders == nil { // it has crashed, so only the guard knows its descendants
			scope = " " + andDescendants
		}
		killAt := s.terminate()
		awaitSessions(s.leaders, killAt)
		haveLeft = time.Now().Before(killAt)
		killSessions(s.leaders)
		s.collectOrphans()
	}
	_ = syscall.Kill(-leader, syscall.SIGKILL) // the group is usually empty by now
	s.guard.tell(-leader, scope)
	return haveLeft
}

// addDescendants adds the sessions of the members' children, and so on down. A daemon has left its parent, and so is not found.
func addDescendants(leaders map[int]bool) {
	below := map[int][]int{}
	for _, pid := range processIDs() {
		session, err := unix.Getsid(pid)
		if parent := parentOf(pid); err == nil && session > 0 && parent > 0 {
			if above, err := unix.Getsid(parent); err == nil {
				below[above] = append(below[above], session)
			}
		}
	}
	for open := slices.Collect(maps.Keys(leaders)); len(open) > 0; open = open[1:] {
		for _, session := range below[open[0]] {
			if !leaders[session] {
				leaders[session], open = true, append(open, session)
			}
		}
	}
}

// membersOf returns the processes in the sessions with these leaders.
func membersOf(leaders map[int]bool) []int {
	return slices.DeleteFunc(processIDs(), func(pid int) bool {
		leader, err := unix.Getsid(pid)
		return err != nil || !leaders[leader]
	})
}

// inOrderOfStart sorts processes that began after first, although IDs wrap around. A shell that outlived its child would go on, or complain.
func inOrderOfStart(pids []int, first int) []int {
	slices.SortFunc(pids, func(a, b int) int { return cmp.Compare(uint32(a-first), uint32(b-first)) })
	return pids
}

// signalEach returns how many of the processes it found.
func signalEach(pids []int, signal syscall.Signal) (found int) {
	for _, pid := range pids {
		if syscall.Kill(pid, signal) == nil {
			found++
		}
	}
	return found
}

// killSessions looks more than once, since a member may have forked meanwhile.
func killSessions(leaders map[int]bool) {
	const mostRounds = 3 // zombies stay members
	for round, found := 0, len(leaders); round < mostRounds && found > 0; round++ {
		found = signalEach(membersOf(leaders), syscall.SIGKILL)
	}
}

// awaitSessions waits until no member of the sessions runs, or until the deadline.
func awaitSessions(leaders map[int]bool, deadline time.Time) {
	const poll = 10 * time.Millisecond
	runs := func(pid int) bool {
		session, err := unix.Getsid(pid)
		return err == nil && leaders[session] && !isZombie(pid)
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
