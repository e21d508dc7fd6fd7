package rig

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/verify/faultcheck/disk"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// A node process finds its undo folder and its Conditions in the folder that
// DirVariable names.
const (
	DirVariable    = "FAULTCHECK_NODE_DIR"
	UndoFolder     = "undo"
	ConditionsFile = "conditions.json"
)

// Conditions are the state of a node's machine. The node reads them all the time.
type Conditions struct {
	Disk        disk.Condition
	ClockOffset time.Duration
}

// Node is a data folder, and the process that serves it, if any.
type Node struct {
	rig     *Rig
	name    string
	host    *host
	process *exec.Cmd
	exited  chan struct{}
	// mayExit is set while the process has a reason to end.
	mayExit atomic.Bool
	// isRestored is set from getting a copy of a folder until the cluster is whole again.
	isRestored atomic.Bool
}

func (r *Rig) newNode(h *host) *Node {
	n := &Node{rig: r, name: fmt.Sprint("node", len(r.made)), host: h, exited: make(chan struct{})}
	close(n.exited)
	r.made = append(r.made, n)
	r.check(os.MkdirAll(n.DataDir(), 0o700))
	n.Set(Conditions{})
	return n
}

func (n *Node) String() string { return n.name + " at " + n.Addr() }

// Addr is the address that n advertises.
func (n *Node) Addr() string { return n.host.advertised }

// PID is that of n's latest process.
func (n *Node) PID() int { return n.process.Process.Pid }

func (n *Node) path(name string) string { return filepath.Join(n.rig.Dir, n.name, name) }

// DataDir is n's data folder.
func (n *Node) DataDir() string { return n.path("data") }

// Set changes n's disk and clock.
func (n *Node) Set(c Conditions) {
	content, err := json.Marshal(c)
	next := n.path(ConditionsFile + ".new")
	n.rig.check(errors.Join(err, os.WriteFile(next, content, 0o600), os.Rename(next, n.path(ConditionsFile))))
}

// Running reports whether n has a process.
func (n *Node) Running() bool {
	select {
	case <-n.exited:
		return false
	default:
		return true
	}
}

// Start starts n's process, unless it runs.
func (n *Node) Start(flags ...string) {
	if !n.Running() {
		n.rig.check(n.start(flags, false))
	}
}

// startUnsound is Start for a node whose disk may make it stop at any moment.
func (n *Node) startUnsound() {
	n.mayExit.Store(true)
	if !n.Running() {
		n.rig.check(n.start(nil, true))
	}
}

func (n *Node) start(flags []string, mayExit bool) error {
	r := n.rig
	var join []string
	for _, other := range r.Others(n) {
		join = append(join, other.Addr())
	}
	process := exec.Command(r.Binary, slices.Concat([]string{
		"serve", "--exit-with-stdin", "--data", n.DataDir(), "--memory-dir", n.path("memory"),
		"--listen", n.host.listen, "--advertise", n.Addr(), "--join", strings.Join(join, ","),
	}, r.Args, flags)...)
	logPath := filepath.Join(r.Dir, n.name+".log")
	log, err := os.OpenFile(logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = log.Close() }()
	process.Stdout, process.Stderr = log, log
	process.Env = append(os.Environ(), DirVariable+"="+n.path(""))
	if r.SmallThresholds {
		process.Env = append(process.Env, threshold.Variable+"=1")
	}
	if r.RestlessSpans {
		process.Env = append(process.Env, threshold.RestlessVariable+"=1")
	}
	if _, err := process.StdinPipe(); err != nil { // so that the node ends with this process
		return err
	}
	if err := process.Start(); err != nil {
		return err
	}
	exited := make(chan struct{})
	n.process, n.exited = process, exited
	n.mayExit.Store(mayExit)
	go func() {
		defer close(exited)
		if err := process.Wait(); !n.mayExit.Load() {
			r.Violate(verdict.NoCrash, "%s ended by itself (%v): %s", n.name, err, lastWords(logPath))
		}
	}()
	return nil
}

// lastWords returns the start of a log's last panic, or else its last lines.
func lastWords(logPath string) string {
	const length = 1500
	content, _ := os.ReadFile(logPath) // only to explain another failure
	log := string(content)
	start := max(strings.LastIndex(log, "\npanic: "), strings.LastIndex(log, "\nfatal error: "))
	if start < 0 {
		start = max(0, len(log)-length)
	}
	return log[start:min(len(log), start+length)]
}

// Signal sends a signal to n's process, if it has one.
func (n *Node) Signal(signal syscall.Signal) {
	if n.Running() {
		_ = n.process.Process.Signal(signal) // it may have just ended
	}
}

// Kill crashes n's process. What it wrote stays, synced or not.
func (n *Node) Kill() { n.end(syscall.SIGKILL) }

// Stop ends n's process in good order.
func (n *Node) Stop() { n.end(syscall.SIGTERM) }

func (n *Node) end(signal syscall.Signal) {
	const maxWait = 30 * time.Second
	n.mayExit.Store(true)
	n.Signal(signal)
	select {
	case <-n.exited:
	case <-time.After(maxWait):
		n.rig.Violate(verdict.Live, "%v has not ended %v after the signal %v", n, maxWait, signal)
		n.Signal(syscall.SIGKILL)
		<-n.exited
	}
}

// CutPower ends the nodes at one moment, and drops their unsynced writes and their
// memory-backed files.
func (r *Rig) CutPower(nodes ...*Node) {
	for _, n := range nodes {
		n.Signal(syscall.SIGSTOP)
	}
	for _, n := range nodes {
		n.Kill()
		// Mostly the worst case, which is also the usual one.
		loss := disk.Loss(max(0, r.random.IntN(int(disk.Losses)+2)-2))
		lost, err := disk.CutPower(n.DataDir(), n.path(UndoFolder), loss, r.random)
		r.check(errors.Join(err, os.RemoveAll(n.path("memory"))))
		r.Logf("%v lost power and %d unsynced bytes (kind of loss %d)", n, lost, loss)
		r.Add("unsynced bytes dropped by power cuts", int(lost))
	}
}

// ReplaceFolder kills n and gives it a copy of another data folder, or an empty one if
// from is "".
func (n *Node) ReplaceFolder(from string) {
	n.Kill()
	n.rig.check(errors.Join(os.RemoveAll(n.DataDir()), os.RemoveAll(n.path(UndoFolder)), os.Mkdir(n.DataDir(), 0o700)))
	if from != "" {
		n.isRestored.Store(true)
		n.rig.check(os.CopyFS(n.DataDir(), os.DirFS(from)))
	}
}

// CopyFolder saves the data folder of n, which is down, and says where.
func (n *Node) CopyFolder() string {
	saved := n.path("older")
	n.rig.check(errors.Join(os.RemoveAll(saved), os.CopyFS(saved, os.DirFS(n.DataDir()))))
	return saved
}

// Damage kills n and spoils one of its files.
func (n *Node) Damage() {
	n.Kill()
	what, err := disk.Damage(n.DataDir(), n.rig.random, func(name string) bool { return strings.Contains(name, "set-aside") })
	n.rig.check(errors.Join(err, os.RemoveAll(n.path(UndoFolder))))
	n.rig.Logf("%s", what)
}
