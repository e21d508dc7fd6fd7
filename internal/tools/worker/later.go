package worker

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/client/loop"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/workmsg"
)

// exitTryLater is EX_TEMPFAIL, with which a program leaves its job to a later run.
const exitTryLater = 75

func isTryLater(err error) bool {
	exit, ok := errors.AsType[*exec.ExitError](err)
	return ok && exit.ExitCode() == exitTryLater
}

const retryAfter = "retry-after"

// retryAfterFinder keeps the last `retry-after` line of a program's error output, however much follows. That may be the header of HTTP, as it came.
type retryAfterFinder struct {
	mu sync.Mutex
	// line is the start of the present one.
	line, found []byte
}

func (f *retryAfterFinder) Write(output []byte) (int, error) {
	const longestLine = 200
	f.mu.Lock()
	defer f.mu.Unlock()
	for part := range bytes.Lines(output) {
		if f.line = append(f.line, part[:min(len(part), longestLine-len(f.line))]...); part[len(part)-1] == '\n' {
			f.endLine()
		}
	}
	return len(output), nil
}

func (f *retryAfterFinder) endLine() {
	if text := bytes.TrimSpace(f.line); len(text) >= len(retryAfter) && bytes.EqualFold(text[:len(retryAfter)], []byte(retryAfter)) {
		f.found = bytes.Clone(text)
	}
	f.line = f.line[:0]
}

// later is for a program that has exited.
func (f *retryAfterFinder) later() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.endLine(); f.found == nil {
		return loop.Later(loop.DefaultLater)
	}
	text := strings.TrimLeft(string(f.found[len(retryAfter):]), ": \t")
	if seconds, err := strconv.ParseFloat(text, 64); err == nil && seconds >= 0 {
		return loop.Later(min(seconds, limits.Delay.Seconds()) * float64(time.Second))
	}
	if date, err := http.ParseTime(text); err == nil {
		return loop.Later(time.Until(date))
	}
	return fmt.Errorf("%w, since its %s %.40q is no number of seconds", loop.Later(loop.DefaultLater), retryAfter, text)
}

func laterOfChild(m *workmsg.Message) error {
	if m.DelayMillis <= 0 {
		return loop.Later(loop.DefaultLater)
	}
	return loop.Later(time.Duration(min(m.DelayMillis, limits.Delay.Milliseconds())) * time.Millisecond)
}
