package loader

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"sync"
)

const (
	// chunkBytes holds the hashes of 1,024 rows.
	chunkBytes = 8 << 10
	// spoolMemory is how many bytes of hashes a command keeps before it needs a temporary file.
	spoolMemory = 32 << 20
)

// rowList has the hashes of a file's rows, in the order of the rows.
type rowList struct {
	spool  *rowSpool
	chunks []chunk
	// recent are the hashes after the last full chunk.
	recent []byte
}

// chunk is in memory, or else at an offset of the spool's file. err says why it could not be written there.
type chunk struct {
	packed []byte
	offset int64
	err    error
}

func (r *rowList) reset() { r.chunks, r.recent = nil, nil }

func (r *rowList) add(rowHash uint64) {
	if r.recent = binary.LittleEndian.AppendUint64(r.recent, rowHash); len(r.recent) == chunkBytes {
		r.chunks, r.recent = append(r.chunks, r.spool.keep(r.recent)), r.recent[:0]
	}
}

// each passes on the hashes a chunk at a time, with eight bytes for each.
func (r *rowList) each(visit func(packed []byte) error) error {
	for _, c := range r.chunks {
		packed, err := r.spool.read(c)
		if err != nil {
			return fmt.Errorf("cannot keep the rows' hashes in the temporary folder, which TMPDIR sets: %w", err)
		}
		if err := visit(packed); err != nil {
			return err
		}
	}
	if len(r.recent) == 0 {
		return nil
	}
	return visit(r.recent)
}

func (r *rowList) count() uint64 { return uint64(len(r.chunks)*chunkBytes+len(r.recent)) / 8 }

// rowSpool holds the chunks of all the files of one command, which are read in parallel.
type rowSpool struct {
	mutex sync.Mutex
	// room is the memory that is left, and size that of the file.
	room, size int64
	file       *os.File
}

func (s *rowSpool) keep(packed []byte) (c chunk) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.room >= chunkBytes {
		s.room -= chunkBytes
		return chunk{packed: slices.Clone(packed)}
	}
	if s.file == nil {
		if s.file, c.err = os.CreateTemp("", "shardline-load-"); c.err != nil {
			return c
		}
		_ = os.Remove(s.file.Name()) // The open file lasts until it is closed, so a killed load leaves nothing.
	}
	c.offset, s.size = s.size, s.size+chunkBytes
	_, c.err = s.file.WriteAt(packed, c.offset)
	return c
}

func (s *rowSpool) read(c chunk) ([]byte, error) {
	if c.packed != nil || c.err != nil {
		return c.packed, c.err
	}
	packed := make([]byte, chunkBytes)
	_, err := s.file.ReadAt(packed, c.offset)
	return packed, err
}

func (s *rowSpool) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.file != nil {
		_ = s.file.Close() // Nothing in it is needed any more.
	}
}
