package socket

import (
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// A turn with at most inlineBytes may be written by the stager itself.
	inlineBytes = 32 << 10
	// From largePiece on, the stager is spared the copying.
	largePiece = 32 << 10
	// Pieces are joined into writes of up to joinedBytes. Beyond that, another write costs less than copying.
	joinedBytes = 256 << 10
	// TLS cuts more than smallestRecord into records, and would write each by itself.
	smallestRecord = 1 << 10
	// Buffers that grew past keptBytes are not kept for the next turn.
	keptBytes = 8 << 20
)

// Writer holds a turn's output until Release, then writes it on its own goroutine.
// If it falls behind, it merges turns, so each connection still gets one write.
//
// One goroutine, the stager, calls its methods. A connection is always staged on
// the same Writer, which keeps its bytes in order.
type Writer struct {
	// Written, if it is set before the first Stage, is given the data of each StageOwn once that is no
	// longer needed. Any goroutine may call it.
	Written func(data []byte)

	budget *Budget
	staged batch
	turn   uint64
	conns  int

	mu       sync.Mutex
	released batch
	busy     atomic.Bool // set while there is released output that is not yet written
	wake     chan struct{}
	stopped  chan struct{}

	unwritten atomic.Int64

	// These belong to whoever is flushing.
	flushing batch
	touched  []*Conn
	joined   []byte
	sealed   []byte
}

type batch struct {
	data    []byte
	records []record
	// size counts data and the records' own bytes.
	size int
}

// record is bytes of its own, or the next size bytes of a batch, or if it has neither,
// the end of a connection.
type record struct {
	conn *Conn
	size int
	own  []byte
}

func (b *batch) reset() {
	clear(b.records)
	b.data, b.records, b.size = trimmed(b.data), b.records[:0], 0
}

func trimmed(buffer []byte) []byte {
	if cap(buffer) > keptBytes {
		return nil
	}
	return buffer[:0]
}

// NewWriter starts a Writer that counts released output in budget.
func NewWriter(budget *Budget) *Writer {
	w := &Writer{budget: budget, turn: 1, wake: make(chan struct{}, 1), stopped: make(chan struct{})}
	go w.run()
	return w
}

// Stage adds what encode appends, which must be something, to c's output.
func (w *Writer) Stage(c *Conn, encode func(dst []byte) []byte) {
	before := len(w.staged.data)
	w.staged.data = encode(w.staged.data)
	w.add(record{conn: c, size: len(w.staged.data) - before})
}

// StageOwn adds data, which must not change until it is Written, to c's output. It does not copy much.
func (w *Writer) StageOwn(c *Conn, data []byte) {
	switch {
	case len(data) >= largePiece:
		w.add(record{conn: c, own: data})
	case len(data) > 0:
		w.Stage(c, func(dst []byte) []byte { return append(dst, data...) })
		w.giveBack(data)
	}
}

func (w *Writer) giveBack(data []byte) {
	if w.Written != nil && data != nil {
		w.Written(data)
	}
}

func (w *Writer) add(r record) {
	c, size := r.conn, r.size+len(r.own)
	c.staged.Add(int64(size))
	w.staged.records, w.staged.size = append(w.staged.records, r), w.staged.size+size
	if c.turn != w.turn {
		c.turn = w.turn
		w.conns++
	}
}

// StageEnd closes c once the other side has had all that was staged before.
func (w *Writer) StageEnd(c *Conn) { w.staged.records = append(w.staged.records, record{conn: c}) }

// Staged returns how many connections have output in this turn, and its size.
func (w *Writer) Staged() (conns, bytes int) { return w.conns, w.staged.size }

// Unwritten returns the size of the released output that the Writer has yet to get through.
func (w *Writer) Unwritten() int64 { return w.unwritten.Load() }

// Release lets the turn's output go. With inline, an idle Writer writes a small turn
// before it returns, which saves the time that waking a goroutine takes.
func (w *Writer) Release(inline bool) {
	if len(w.staged.records) == 0 {
		return
	}
	w.turn++
	w.conns = 0
	w.budget.used.Add(int64(w.staged.size))
	w.unwritten.Add(int64(w.staged.size))
	if inline && w.staged.size <= inlineBytes && !w.busy.Load() {
		w.flush(&w.staged)
		return
	}
	w.mu.Lock()
	if len(w.released.records) == 0 {
		w.released, w.staged = w.staged, w.released
	} else {
		w.released.data = append(w.released.data, w.staged.data...)
		w.released.records = append(w.released.records, w.staged.records...)
		w.released.size += w.staged.size
	}
	idle := !w.busy.Swap(true)
	w.mu.Unlock()
	w.staged.reset()
	if idle {
		w.wake <- struct{}{}
	}
}

// Close writes what was released, drops what was only staged, and stops the Writer.
func (w *Writer) Close() {
	close(w.wake)
	<-w.stopped
}

func (w *Writer) run() {
	defer close(w.stopped)
	for range w.wake {
		for w.takeReleased() {
			w.flush(&w.flushing)
		}
	}
}

func (w *Writer) takeReleased() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.flushing, w.released = w.released, w.flushing
	more := len(w.flushing.records) > 0
	w.busy.Store(more)
	return more
}

func (w *Writer) flush(b *batch) {
	data := b.data
	for _, r := range b.records {
		piece := r.own
		if piece == nil {
			piece, data = data[:r.size], data[r.size:]
		}
		if len(piece) == 0 {
			w.write(r.conn)
			r.conn.transport.end()
			continue
		}
		if len(r.conn.pieces) == 0 {
			w.touched = append(w.touched, r.conn)
		}
		r.conn.pieces = append(r.conn.pieces, piece)
	}
	for _, c := range w.touched {
		w.write(c)
	}
	for _, r := range b.records {
		w.giveBack(r.own)
	}
	clear(w.touched)
	w.touched = w.touched[:0]
	w.budget.used.Add(-int64(b.size))
	w.unwritten.Add(-int64(b.size))
	b.reset()
}

func (w *Writer) write(c *Conn) {
	const keptPieces = 64
	c.writing.Lock()
	defer c.writing.Unlock()
	c.writes.Add(1)
	c.isUnanswered.Store(false)
	for rest := c.pieces; len(rest) > 0; {
		var data []byte
		data, rest = w.join(rest)
		w.send(c, data)
	}
	clear(c.pieces)
	c.pieces = c.pieces[:0]
	if cap(c.pieces) > keptPieces {
		c.pieces = nil
	}
}

// join returns the first pieces as one, which is valid until the next call.
func (w *Writer) join(pieces [][]byte) (data []byte, rest [][]byte) {
	count, size := 1, len(pieces[0])
	for ; count < len(pieces) && size+len(pieces[count]) <= joinedBytes; count++ {
		size += len(pieces[count])
	}
	if count == 1 {
		return pieces[0], pieces[1:]
	}
	w.joined = w.joined[:0]
	for _, piece := range pieces[:count] {
		w.joined = append(w.joined, piece...)
	}
	return w.joined, pieces[count:]
}

// send ignores failures, since a broken connection is its reader's to report.
func (w *Writer) send(c *Conn, data []byte) {
	if c.secure == nil || len(data) <= smallestRecord {
		_, _ = c.Stream().Write(data)
	} else {
		for chunk := range slices.Chunk(data, joinedBytes) {
			c.transport.gatherIn(w.sealed[:0])
			_, _ = c.secure.Write(chunk)
			w.sealed = c.transport.writeGathered()
		}
	}
	c.staged.Add(-int64(len(data)))
}
