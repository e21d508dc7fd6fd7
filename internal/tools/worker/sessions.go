package worker

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"io"
	"maps"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Each program leads a session of its own. Whatever it starts stays in that session, even in
// another process group as under timeout(1). Only a daemon leaves it, and on purpose.
//
// No system call signals a session, so its members must be looked for among all processes.
// That is too slow to do after every job, and a killed worker cannot do it at all. So a
// guard process hears of each session, and clears those that have ended a few times a second.
//
// A session's ID is known only once its program runs, and the worker may be killed just then. So the
// guard first hears of a label, which the program and its children carry in their environment.

// sweepEvery is how long a process may outlive its job.
const sweepEvery = 200 * time.Millisecond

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

// guard is the worker's end of the pipe to its guard process. It is safe for concurrent use.
type guard struct {
	process *exec.Cmd
	news    io.WriteCloser
}

// startGuard runs a command that calls [Guard] on its standard input.
func startGuard(command []string) (*guard, error) {
	process := exec.Command(command[0], command[1:]...)
	process.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // out of reach of signals to the worker's group
	news, err := process.StdinPipe()
	if err == nil {
		err = process.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("starting the process that stops the programs of a killed worker: %w", err)
	}
	return &guard{process, news}, nil
}

// start runs a program, and has the guard watch its session.
func (g *guard) start(program *exec.Cmd) error {
	label := "SHARDLINE_RUN=" + rand.Text()
	program.Env = append(program.Env, label)
	g.tell(aboutToStart, label)
	if err := program.Start(); err != nil {
		g.tell(notStarted, label)
		return err
	}
	g.tell(program.Process.Pid, label)
	return nil
}

// These stand in place of a leader in the guard's news. No program has the process ID 1.
const aboutToStart, notStarted = 0, -1

// tell says that the session of a leader has begun or, with the leader negated, ended.
func (g *guard) tell(leader int, label string) {
	_, _ = fmt.Fprintln(g.news, leader, label) // the worker can do without a guard
}

// stop waits for the guard's last sweep.
func (g *guard) stop() {
	_ = g.news.Close()
	_ = g.process.Wait()
}

// Guard kills the members of each session that news says has ended, and of all when news itself ends.
func Guard(news io.Reader) {
	var mu sync.Mutex
	running, ended := map[int]bool{}, map[int]bool{}
	starting := map[string]bool{}
	sweep := func() {
		mu.Lock()
		defer mu.Unlock()
		// The worker has collected these leaders, so a process with such an ID is a stranger, in a new session.
		maps.DeleteFunc(ended, func(leader int, _ bool) bool { _, err := unix.Getsid(leader); return err == nil })
		killSessions(ended)
		clear(ended)
	}
	for lines := bufio.NewScanner(news); lines.Scan(); {
		number, label, _ := strings.Cut(lines.Text(), " ")
		leader, _ := strconv.Atoi(number) // the worker wrote it
		delete(starting, label)
		if leader == aboutToStart {
			starting[label] = true
		}
		mu.Lock()
		if leader > 0 {
			running[leader] = true
		} else if running[-leader] {
			delete(running, -leader)
			ended[-leader] = true
			if len(ended) == 1 {
				time.AfterFunc(sweepEvery, sweep)
			}
		}
		mu.Unlock()
	}
	if len(starting) > 0 {
		maps.Copy(running, sessionsLabelled(starting))
	}
	killSessions(running)
	sweep()
}

// sessionsLabelled returns the leaders of the sessions in which some process carries one of the labels.
func sessionsLabelled(labels map[string]bool) map[int]bool {
	leaders := map[int]bool{}
	for _, pid := range processIDs() {
		labelled := slices.ContainsFunc(environmentOf(pid), func(entry string) bool { return labels[entry] })
		if leader, err := unix.Getsid(pid); labelled && err == nil {
			leaders[leader] = true
		}
	}
	return leaders
}
