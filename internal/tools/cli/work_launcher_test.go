package cli_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

func TestLaunchers(t *testing.T) {
	runInEachDialect(t, map[string]func(child){
		"events": launcherEvents, "reasons": launcherReasons, "controls": launcherControls, "killed": killedLauncher,
	})
}

// launched is a worker and the launcher's end of its socket.
type launched struct {
	*peer
	*process
	socket *os.File
}

// launch runs a command that has the worker's end of the socket as descriptor 3, and a file as 4.
func (c child) launch(command *process, start message) launched {
	syscall.ForkLock.RLock()
	pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	syscall.CloseOnExec(pair[0])
	syscall.CloseOnExec(pair[1])
	syscall.ForkLock.RUnlock()
	require.NoError(c, err)
	own, other := os.NewFile(uintptr(pair[0]), "worker"), os.NewFile(uintptr(pair[1]), "launcher")
	defer other.Close()
	c.Cleanup(func() { _ = own.Close() })
	given, err := os.Open(filepath.Join(c.dir, c.write("given", "a traceback")))
	require.NoError(c, err)
	defer given.Close()
	command.ExtraFiles = []*os.File{other, given}
	l := launched{newPeer(own, c.dialect), command.start(), own}
	l.send(start)
	return l
}

func (c child) launchWork(start message, flags ...string) launched {
	return c.launch(c.command(clustertest.Binary(c), c.arguments("", append(flags, "--launcher", "3")...)...), start)
}

func plainStart() message { return message{"type": "start", "version": 1} }

// ends requires the reason for the worker's end. It returns the last event of each type, and of each outcome.
func (l launched) ends(reason string) map[any]message {
	l.shell.Helper()
	events := map[any]message{}
	for event := l.receive(); event != nil; event = l.receive() {
		events[event["type"]], events[event["outcome"]] = event, event
	}
	require.Empty(l.shell, l.exits(0))
	require.Empty(l.shell, l.stderr.String())
	require.Equal(l.shell, reason, events["end"]["reason"], events["end"])
	return events
}

func launcherEvents(c child) {
	c.add("ok", "trace")
	start := message{"type": "start", "version": 1, "finishes": true, "progress": true, "files": []any{4}}
	events := c.launchWork(start, "--until-done", "--tries", "2").ends("parked")
	if outs, isBatch := events["finished"]["outs"].([]byte); isBatch {
		require.Equal(c, pack([]any{"result", 0}), outs)
	} else {
		require.Equal(c, []any{[]any{"result", 0.0}}, events["finished"]["outs"])
	}
	require.Regexp(c, "killed by SIGKILL\na traceback$", events["failed"]["error"])
	require.EqualValues(c, 1, events["parked"]["failures"])
	for key, count := range map[string]int{"waiting": 0, "claimed": 0, "parked": 1, "finished": 1} {
		require.EqualValues(c, count, events["progress"][key], key)
	}
	require.EqualValues(c, 2, events["end"]["failed"])
	require.Regexp(c, `parked jobs: 1 of \(.*\)$`, events["end"]["error"])
}

func launcherReasons(c child) {
	c.launchWork(plainStart(), "--timeout", "100ms").ends("idle")
	c.add("ok", "ok")
	require.Equal(c, "version", c.launchWork(message{"type": "start", "version": 2}).ends("error")["end"]["code"])
	require.NotContains(c, c.launchWork(plainStart(), "--limit", "1").ends("limit"), "job")
	c.launchWork(plainStart(), "--until-done").ends("done")
	c.add("large tuple")
	require.Equal(c, "too_large", c.launchWork(plainStart(), "--until-done", "--allow-parked", "--tries", "1").ends("done")["parked"]["code"])
	c.add("abort")
	end := c.launchWork(plainStart()).ends("aborted")["end"]
	require.Equal(c, []any{"no licence", "mine"}, []any{end["error"], end["code"]})
}

func launcherControls(c child) {
	c.add("wait")
	stop := func(how func(launched), reason string) {
		l := c.launchWork(plainStart(), "--until-done")
		c.awaitFile("waiting")
		how(l)
		l.ends(reason)
		require.NoError(c, os.Remove(filepath.Join(c.dir, "waiting")))
	}
	stop(func(l launched) { l.send(message{"type": "stop"}) }, "stopped")
	stop(func(l launched) { _ = syscall.Shutdown(int(l.socket.Fd()), syscall.SHUT_WR) }, "stopped")
	stop(func(l launched) { l.send(message{"type": "pause"}) }, "error")
	for range 4 {
		stop(func(l launched) { l.send(message{"type": "stop", "error": "cancelled"}) }, "stopped")
	}
	require.Contains(c, c.ok("claim", jobs, "--lease", "1h", "--json"), `"failures":1`)
	l := c.launchWork(plainStart(), "--until-done")
	l.send(message{"type": "drain"})
	l.ends("drained")
}

// killedLauncher keeps the socket open, as a fork of the launcher would.
func killedLauncher(c child) {
	watcher := c.addStubborn("stubborn")
	l := c.launch(c.command("sh", append([]string{"-c", `shardline "$@" >/dev/null 2>&1; :`, "sh"}, c.arguments("", "--launcher", "3")...)...), plainStart())
	c.awaitFile("started")
	l.kill()
	watcher.exits(0)
	for l.receive() != nil {
	}
	c.isUntouched(1)
}
