package process

import (
	"errors"
	"io"
	"math"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/shardline/shardline/internal/client/history"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// drainWait is how long the last error output may take to arrive while a daemon keeps the pipe open.
const drainWait = 250 * time.Millisecond

// Copy is [io.Copy] for a program's output, with a small buffer. Collecting the usual ones is much of the cost of a quick job.
func Copy(to io.Writer, from io.Reader) (int64, error) {
	// The wrappers hide WriteTo and ReadFrom, which would bring buffers of their own.
	return io.CopyBuffer(struct{ io.Writer }{to}, struct{ io.Reader }{from}, make([]byte, 2<<10))
}

// ErrorOutput passes a program's error output on and keeps its start and its end. It has its own pipe,
// because exec would wait for every process that inherits one, such as a daemon.
type ErrorOutput struct {
	// Pipe is the end for the program. The caller closes it once it has tried to start that.
	Pipe   *os.File
	log    io.Writer
	closed chan struct{}
	reader syscall.RawConn
	// reading is held from a read until its bytes have been passed on.
	reading sync.Mutex
	buffer  [2 << 10]byte

	mu   sync.Mutex
	text []byte
	// total counts all the bytes that have been read.
	total int64
}

// NewErrorOutput returns an error output that is passed on to log.
func NewErrorOutput(log io.Writer) (*ErrorOutput, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	o := &ErrorOutput{Pipe: writer, log: log, closed: make(chan struct{})}
	o.reader, _ = reader.SyscallConn() // it is open
	go func() {
		defer close(o.closed)
		defer reader.Close()
		_ = o.reader.Read(func(pipe uintptr) bool { return o.read(pipe, math.MaxInt) }) // error output is only for people to read
	}()
	return o, nil
}

// read takes in about this many bytes, or all that the pipe has. It reports whether the pipe has ended.
func (o *ErrorOutput) read(pipe uintptr, most int) (hasEnded bool) {
	for most > 0 {
		o.reading.Lock()
		n, err := syscall.Read(int(pipe), o.buffer[:])
		if n > 0 {
			o.add(o.buffer[:n])
		}
		o.reading.Unlock()
		if n <= 0 {
			return !errors.Is(err, syscall.EAGAIN)
		}
		most -= n
	}
	return false
}

// Take returns what is kept of all that the program has written since the last call.
func (o *ErrorOutput) Take() (text []byte) {
	o.catchUp()
	o.mu.Lock()
	defer o.mu.Unlock()
	text, o.text = o.text, nil
	return text
}

// Size returns how many bytes the program has written by now.
func (o *ErrorOutput) Size() int64 {
	o.catchUp()
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.total
}

func (o *ErrorOutput) catchUp() {
	const largestPipe = 1 << 20
	_ = o.reader.Control(func(pipe uintptr) { o.read(pipe, largestPipe) }) // it may have ended
}

func (o *ErrorOutput) add(b []byte) {
	o.mu.Lock()
	o.total += int64(len(b))
	o.text = history.Abridge(append(o.text, b...), limits.ErrorBytes)
	o.mu.Unlock()
	_, _ = o.log.Write(b) // a full log must not fail the job
}

// Tail returns what is kept of the output of a program that has exited.
func (o *ErrorOutput) Tail() []byte {
	select {
	case <-o.closed:
	case <-time.After(drainWait):
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.Clone(o.text)
}
