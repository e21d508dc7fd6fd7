package worker

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"strconv"
	"strings"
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

// laterOfProgram finds the last `retry-after` in the end of a program's error output. That may be the header of HTTP, as it came.
func laterOfProgram(stderr []byte) error {
	const word = "retry-after"
	later := error(loop.Later(loop.DefaultLater))
	for line := range bytes.Lines(stderr) {
		text := strings.TrimSpace(string(line))
		if len(text) < len(word) || !strings.EqualFold(text[:len(word)], word) {
			continue
		}
		text = strings.TrimLeft(text[len(word):], ": \t")
		if seconds, err := strconv.ParseFloat(text, 64); err == nil && seconds >= 0 {
			later = loop.Later(min(seconds, limits.Delay.Seconds()) * float64(time.Second))
		} else if date, err := http.ParseTime(text); err == nil {
			later = loop.Later(time.Until(date))
		} else {
			later = fmt.Errorf("%w, since its %s %.40q is no number of seconds", loop.Later(loop.DefaultLater), word, text)
		}
	}
	return later
}

func laterOfChild(m *workmsg.Message) error {
	if m.DelayMillis <= 0 {
		return loop.Later(loop.DefaultLater)
	}
	return loop.Later(time.Duration(min(m.DelayMillis, limits.Delay.Milliseconds())) * time.Millisecond)
}
