package cli_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"reflect"
	"strings"
	"syscall"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// The test program is also the persistent child of the protocol's tests. A job's string says what the child does with it.

const childArgument = "be-a-child"

func init() {
	if len(os.Args) == 4 && os.Args[1] == childArgument {
		runChild(os.Args[2], os.Args[3])
		os.Exit(0)
	}
}

type message = map[string]any

// peer speaks the persistent protocol with general libraries, and none of the worker's code.
type peer struct {
	io.Writer
	isJSON bool
	// receive returns nil at the end of the input.
	receive func() message
}

func newPeer(socket io.ReadWriter, dialect string) *peer {
	lines, values := json.NewDecoder(socket), msgp.NewReader(socket)
	if strings.HasPrefix(dialect, "json") {
		return &peer{socket, true, func() (m message) { _ = lines.Decode(&m); return m }}
	}
	return &peer{socket, false, func() message { value, _ := values.ReadIntf(); m, _ := value.(message); return m }}
}

func pack(values ...any) (encoded []byte) {
	for _, value := range values {
		encoded, _ = msgp.AppendIntf(encoded, value)
	}
	return encoded
}

func (p *peer) encode(m message) []byte {
	if p.isJSON {
		line, _ := json.Marshal(m)
		return append(line, '\n')
	}
	if outs, ok := m["outs"].([]any); ok {
		m["outs"] = pack(outs...)
	}
	return pack(m)
}

func (p *peer) send(m message) { _, _ = p.Write(p.encode(m)) }

// countOne is an update that adds 1 to ("count", n).
func (p *peer) countOne() message {
	if p.isJSON {
		return message{"kind": "add", "pattern": []any{"count", message{"any": "int"}}, "field": 1, "delta": 1, "initial": []any{"count", 0}}
	}
	return message{"kind": int(wire.Add), "pattern": pack([]any{"count", []any{1}}), "field": 1, "operand": pack([]any{1}), "initial": pack([]any{"count", 0})}
}

func whole(number any) int64 { return reflect.ValueOf(number).Convert(reflect.TypeFor[int64]()).Int() }

// isFirstTime reports whether no child of this test has come here before, and leaves a file of that name.
func isFirstTime(name string) bool { return os.Mkdir(name, 0o700) == nil }

func awaitFile(name string) {
	for _, err := os.Stat(name); err != nil; _, err = os.Stat(name) {
		time.Sleep(5 * time.Millisecond)
	}
}

func mustConnect() *shardline.Client {
	client, err := shardline.Connect(context.Background(), nil)
	if err != nil {
		panic(err)
	}
	return client
}

func runChild(dialect, start string) {
	socket := os.NewFile(3, "worker")
	p := newPeer(socket, dialect)
	ready := message{"type": "ready", "version": 1, "queue": strings.HasSuffix(dialect, "queue")}
	switch start {
	case "exit":
		fmt.Fprintln(os.Stderr, "no model")
		os.Exit(3)
	case "hang":
		awaitFile("never")
	case "newer":
		ready["version"], ready["novelty"] = 2, true
	case "abort":
		ready = message{"type": "abort", "error": "no licence"}
	case "not ready":
		ready = message{"type": "done"}
	case "deaf":
		_ = syscall.Shutdown(3, syscall.SHUT_RD)
	}
	p.send(ready)
	for job := p.receive(); job != nil; job = p.receive() {
		if by, ok := job["start_by_ms"]; ok && time.Now().UnixMilli() > whole(by) {
			p.send(message{"type": "skip", "n": job["n"]})
			continue
		}
		answer := runChildsJob(p, job)
		if answer != nil {
			p.send(answer)
		}
		if answer["last"] == true {
			return
		}
	}
	if start == "linger" {
		signal.Ignore(syscall.SIGTERM)
		awaitFile("never")
	}
}

// runChildsJob returns a job's answer, or nil if it has written that itself.
func runChildsJob(p *peer, job message) message {
	fields := job["tuple"].([]any)
	id, deed := whole(fields[1]), fields[2].(string)
	result := []any{"result", id}
	answer := message{"type": "done", "n": job["n"], "outs": []any{result}, "updates": []any{p.countOne()}}
	if _, isQueued := job["start_by_ms"]; isQueued {
		isFirstTime("queued")
	}
	switch deed {
	case "fail":
		return message{"type": "fail", "n": job["n"], "error": "bad ring\nin line 7"}
	case "retry":
		if whole(job["failures"]) == 0 {
			return message{"type": "fail", "n": job["n"]}
		}
	case "release":
		if isFirstTime(deed) {
			return message{"type": "release", "n": job["n"], "error": "disk full"}
		}
	case "abort":
		return message{"type": "abort", "error": "no licence", "code": "mine"}
	case "last":
		answer["last"] = true
	case "leave":
		_ = syscall.Shutdown(3, syscall.SHUT_RD)
	case "reads":
		answer["outs"] = []any{[]any{"seen", job["reads"].([]any)[0].([]any)[2], whole(job["priority"])}}
	case "step":
		answer["outs"] = []any{[]any{"steps", whole(job["reads"].([]any)[0].([]any)[1]) + 1}}
	case "schedules":
		answer["outs"] = []any{message{"priority": 5}, []any{"next", 1}, message{"delay_ms": 3_600_000}, []any{"next", 2}, message{}, []any{"next", 3}}
	case "best":
		answer["outs"] = []any{result, []any{"best", id}}
	case "exit":
		fmt.Fprintln(os.Stderr, "last words")
		os.Exit(0)
	case "trace":
		given, _ := io.ReadAll(io.NewSectionReader(os.NewFile(5, "given"), 0, 100))
		_, _ = syscall.Write(4, given)
		fallthrough
	case "crash":
		_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
		awaitFile("never")
	case "crash beside a helper":
		_ = exec.Command("sleep", "600").Start() // it inherits the socket
		os.Exit(9)
	case "half an answer":
		_, _ = p.Write(p.encode(answer)[:20])
		os.Exit(0)
	case "hang up":
		_ = syscall.Close(3)
		awaitFile("never")
	case "stubborn":
		signal.Ignore(syscall.SIGTERM)
		_ = exec.Command("sh", "-c", stubborn).Run()
	case "new session":
		program := exec.Command("sh", "-c", stubborn)
		program.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
		_ = program.Run()
	case "take the next":
		client := mustConnect()
		defer client.Close()
		if _, found, _ := client.Inp(context.Background(), shardline.Pattern{"job", id + 1, shardline.String}); !found {
			return message{"type": "abort", "error": "the next job is hidden"}
		}
	case "wait":
		isFirstTime("waiting")
		awaitFile("go")
	case "hold":
		answer["hold"] = true
	case "hold and fail":
		return message{"type": "fail", "n": job["n"], "hold": true}
	case "look", "look and hold":
		client := mustConnect()
		defer client.Close()
		counts, _ := client.Count(context.Background(), shardline.Pattern{"result", shardline.Int})
		answer["outs"], answer["hold"] = []any{result, []any{"missed", finishedHere - counts.Waiting}}, deed != "look"
	case "wildcard":
		answer["outs"] = []any{result, []any{"result", []any{1}}}
	case "priority 10":
		answer["outs"] = []any{message{"priority": 10}, result}
	case "bad update":
		answer["updates"] = []any{message{"field": 1}}
	case "large results":
		for n := range 4 {
			answer["outs"] = append(answer["outs"].([]any), []any{"pose", n, strings.Repeat("é\n", 300_000)})
		}
	case "not UTF-8":
		answer["outs"] = []any{[]any{"result", "caf?"}}
		_, _ = p.Write(bytes.Replace(p.encode(answer), []byte("caf?"), []byte("caf\xe9"), 1))
		return nil
	case "large tuple":
		answer["outs"] = []any{[]any{"result", strings.Repeat("C", 2<<20)}}
	case "large message":
		answer["outs"] = []any{[]any{"result", strings.Repeat("C", 17<<20)}}
	case "noise":
		_, _ = io.WriteString(p, "docking\n")
	case "wrong job":
		answer["n"] = whole(job["n"]) + 1
	case "misspelt key":
		answer["out"] = 1
	case "wrong type":
		answer["type"] = "finish"
	case "skip":
		return message{"type": "skip", "n": job["n"]}
	}
	finishedHere++
	return answer
}

// finishedHere counts the jobs that this child has answered with done.
var finishedHere int64
