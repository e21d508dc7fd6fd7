package progress

import (
	"bytes"
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// spoolBytes is how much of a reader's state is kept in memory.
const spoolBytes = limits.PieceBytes

// State is what a job saves. It never changes, and belongs to the [Run] that it is given to, even if that refuses it.
type State struct {
	data []byte
	// file takes the place of data unless it is nil.
	file *sharedFile
	size int64
	// release gives up this state's share of the file, once.
	release func()
	isHeld  bool
}

// sharedFile is closed when the last state that has it is discarded.
type sharedFile struct {
	*os.File
	users atomic.Int64
}

// Bytes returns a state whose memory nobody may change any more.
func Bytes(data []byte) State { return State{data: data, size: int64(len(data))} }

// File returns all of a file that nobody will write to any more. It may be renamed or removed. The state closes it, also after an error.
func File(file *os.File) (State, error) {
	info, err := file.Stat()
	if err != nil {
		return State{}, errors.Join(err, file.Close())
	}
	return State{file: &sharedFile{File: file}, size: info.Size()}.Share(), nil
}

// Copy returns all that source has. A large state waits in a temporary file that has no name.
func Copy(source io.Reader) (State, error) {
	head, err := io.ReadAll(io.LimitReader(source, spoolBytes))
	if err != nil || len(head) < spoolBytes {
		return Bytes(head), err
	}
	file, err := os.CreateTemp("", "shardline-save-")
	if err != nil {
		return State{}, err
	}
	if err = os.Remove(file.Name()); err == nil {
		_, err = io.Copy(file, io.LimitReader(io.MultiReader(bytes.NewReader(head), source), limits.ValueBytes+1))
	}
	if err != nil {
		return State{}, errors.Join(err, file.Close())
	}
	return File(file)
}

func (s State) check() error {
	if s.size > limits.ValueBytes {
		return errcode.New(errcode.TooLarge, "a saved state may have at most %d bytes; the job's last save stays", int64(limits.ValueBytes))
	}
	return nil
}

func (s State) isSmall() bool { return s.size <= limits.InlineStateBytes }

func (s State) reader() *io.SectionReader {
	if s.file != nil {
		return io.NewSectionReader(s.file, 0, s.size)
	}
	return io.NewSectionReader(bytes.NewReader(s.data), 0, s.size)
}

// forSending returns the state in memory if it is small, or why it cannot be saved.
func (s State) forSending() (State, error) {
	err := s.check()
	if err == nil && (s.file == nil || !s.isSmall()) {
		return s, nil
	}
	defer s.discard()
	if err != nil {
		return State{}, err
	}
	data := make([]byte, s.size)
	_, err = io.ReadFull(s.reader(), data)
	return State{data: data, size: s.size, isHeld: s.isHeld}, err
}

// Size returns how many bytes the state has.
func (s State) Size() int64 { return s.size }

// Share returns the same state for a second owner, without a copy.
func (s State) Share() State {
	if file := s.file; file != nil {
		file.users.Add(1)
		s.release = sync.OnceFunc(func() {
			if file.users.Add(-1) == 0 {
				_ = file.Close() // It is only read.
			}
		})
	}
	return s
}

// Reader reads the state until it is discarded.
func (s State) Reader() io.Reader { return s.reader() }

// Discard frees a state that no run has been given.
func (s State) Discard() { s.discard() }

func (s State) discard() {
	if s.file != nil {
		s.release()
	}
}
