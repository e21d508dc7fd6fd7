package load

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"syscall"
	"time"

	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// printedNumber finds the number in a tuple that the command line or Python has printed.
var printedNumber = regexp.MustCompile(`(?i)(\d+), true, true, true`)

// leaveCommand runs a `shardline in` that times out, gets a signal, or cannot print.
func (a *abandonment) leaveCommand() departure {
	pattern, _ := tuple.Append(nil, a.pattern()...) // it is valid
	timeout := pick([]time.Duration{time.Millisecond + briefly()/4, time.Second})
	taker := a.run.command(a.run.Program, "in", notation.Text(pattern), "--space", a.clients[0].space,
		"--max", fmt.Sprint(1+rand.IntN(3)), "--timeout", timeout.String())
	if oneIn(2) {
		readOnly, err := os.Open(os.DevNull)
		if err != nil {
			a.Violate(verdict.Checked, "%v", err)
			return departure{}
		}
		defer func() { _ = readOnly.Close() }()
		taker.Stdout = readOnly
	}
	return a.runTaker("shardline in", taker, func() {
		if oneIn(2) {
			pause(a.run.ctx, briefly())
			_ = taker.Process.Signal(pick([]os.Signal{syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP})) // it may have ended
		}
	})
}

// leavePython runs a process whose takes time out or are cancelled.
func (a *abandonment) leavePython() departure {
	first, _ := a.anyFirst.(string)
	return a.runTaker("Python takes", a.run.command(a.run.Workers["Python"], a.clients[0].space, "--abandon", first, a.name), func() {})
}

// runTaker records a process as one request.
func (a *abandonment) runTaker(op string, taker *exec.Cmd, meanwhile func()) (d departure) {
	var printed, complaint bytes.Buffer
	if taker.Stderr = &complaint; taker.Stdout == nil {
		taker.Stdout = &printed
	}
	_, _ = a.clients[0].try(0, op, a.pattern(), func(ctx context.Context) (any, error) {
		if err := taker.Start(); err != nil {
			return nil, err
		}
		defer context.AfterFunc(ctx, func() { _ = taker.Process.Kill() })()
		meanwhile()
		ending := taker.Wait()
		for _, match := range printedNumber.FindAllSubmatch(printed.Bytes(), -1) {
			id, _ := strconv.ParseInt(string(match[1]), 10, 64) // only digits match
			d.received = append(d.received, id)
		}
		d.report = complaint.String()
		return fmt.Sprintf("%v %v %q", d.received, ending, d.report), nil
	})
	if crash.MatchString(d.report) && !libraryError.MatchString(d.report) {
		a.Violate(verdict.NoCrash, "%s crashed: %s", op, d.report)
	}
	return d
}

var crash = regexp.MustCompile(`(?m)^(panic: |Traceback )`)
