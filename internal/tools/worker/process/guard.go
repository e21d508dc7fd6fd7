package process

import (
	"bufio"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/internal/sys/pace"
)

// No system call signals a session, so its members must be looked for among all processes.
// That is too slow to do after every job, and a killed worker cannot do it at all. So a
// guard process hears of each session, and clears those that have ended a few times a second.
//
// A session's ID is known only once its program runs, and the worker may be killed just then. So the
// guard first hears of a label, which the program and its children carry in their environment.

// sweepEvery is how long a process may outlive its job.
const sweepEvery = 200 * time.Millisecond

// Guard is the worker's end of the pipe to its guard process. It is safe for concurrent use.
type Guard struct {
	process *exec.Cmd
	news    io.WriteCloser
	// Scratch folders are in tempDir, and their names begin with scratchPrefix.
	tempDir, scratchPrefix string
}

// StartGuard runs a command that calls [RunGuard] on its standard input.
func StartGuard(command []string) (*Guard, error) {
	tempDir, err := filepath.Abs(os.TempDir())
	if err != nil {
		return nil, err
	}
	process := exec.Command(command[0], command[1:]...)
	process.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // out of reach of signals to the worker's group
	news, err := process.StdinPipe()
	if err == nil {
		err = process.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("starting the process that stops the programs of a killed worker: %w", err)
	}
	g := &Guard{process, news, tempDir, newScratchPrefix()}
	_, _ = fmt.Fprintln(news, g.scratchPrefix) // the worker can do without a guard
	return g, nil
}

// start runs a program, and has the guard watch its session.
func (g *Guard) start(program *exec.Cmd, withDescendants bool) error {
	label := "SHARDLINE_RUN=" + rand.Text()
	program.Env = append(program.Env, label)
	g.tell(aboutToStart, label)
	if err := program.Start(); err != nil {
		g.tell(notStarted, label)
		return err
	}
	if withDescendants {
		label += " " + andDescendants
	}
	g.tell(program.Process.Pid, label)
	return nil
}

// These stand in place of a leader in the guard's news. No program has the process ID 1.
const aboutToStart, notStarted = 0, -1

// andDescendants follows the label in news that holds for the sessions below a program too.
const andDescendants = "+"

// tell says that the session of a leader has begun or, with the leader negated, ended.
func (g *Guard) tell(leader int, label string) {
	_, _ = fmt.Fprintln(g.news, leader, label) // the worker can do without a guard
}

// Stop waits for the guard's last sweep.
func (g *Guard) Stop() {
	_ = g.news.Close()
	_ = g.process.Wait()
}

// RunGuard kills the members of each session that news says has ended, and of all when news itself ends.
// It then removes the scratch folders, whose prefix is the first line.
func RunGuard(news io.Reader) {
	var mu sync.Mutex
	running, ended := map[int]bool{}, map[int]bool{}
	starting := map[string]bool{}
	followed := lineage{labels: map[int]string{}}
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	go func() {
		for pace.Sleep(ctx, surveyEvery) {
			mu.Lock()
			followed.survey()
			mu.Unlock()
		}
	}()
	sweep := func() {
		mu.Lock()
		defer mu.Unlock()
		// The worker has collected these leaders, so a process with such an ID is a stranger, in a new session.
		maps.DeleteFunc(ended, func(leader int, _ bool) bool { _, err := unix.Getsid(leader); return err == nil })
		killSessions(ended)
		clear(ended)
	}
	lines := bufio.NewScanner(news)
	lines.Scan()
	defer removeAllScratch(lines.Text())
	for lines.Scan() {
		number, label, _ := strings.Cut(lines.Text(), " ")
		label, scope, _ := strings.Cut(label, " ")
		leader, _ := strconv.Atoi(number) // the worker wrote it
		delete(starting, label)
		if leader == aboutToStart {
			starting[label] = true
		}
		mu.Lock()
		if leader > 0 {
			running[leader] = true
			if scope == andDescendants {
				followed.labels[leader] = label
			}
		} else if running[-leader] {
			if scope == andDescendants {
				killSessions(followed.orphansOf(map[int]bool{-leader: true}))
			}
			delete(followed.labels, -leader)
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
	mu.Lock()
	killSessions(running)
	killSessions(followed.orphansOf(running))
	mu.Unlock()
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
