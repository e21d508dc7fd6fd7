package store

import (
	"bytes"
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/shardline/shardline/internal/core/threshold"
)

// The log keeps every entry until a checkpoint covers it. So a large bulk record that is part of its entry needs no
// memory until then: the store notes where it lies, and the checkpoint reads it back. That lets the checkpoint wait
// until a burst of such records is over, and the disk has time to write them again. Nothing that is stored refers to the log.

// leastLoggedBytes is the size from which a record is worth a read of its own.
var leastLoggedBytes = threshold.Of(64<<10, 8)

// EntryReader reads an entry's data into a buffer, off the loop.
type EntryReader = func(buffer *[]byte) ([]byte, error)

// Log is the entries that a shard has applied since its last checkpoint.
type Log struct {
	// Reader is called on the loop.
	Reader func(index uint64) EntryReader
	// Failed is told of a read that has failed, and calls retry later unless that stops the node.
	Failed func(err error, retry func())
	// Room is shared by a node's shards.
	Room *LogRoom
	// Bytes counts all that this shard has ever left in the log.
	Bytes atomic.Int64
}

// LogRoom says how much is left in a node's log.
type LogRoom struct {
	// IsFull asks leaders to hold further bulk records back. While IsOpen is false, those are kept in memory.
	IsFull, IsOpen atomic.Bool
}

// loggedRecord is a head, followed by size bytes of an entry.
type loggedRecord struct {
	log           *Log
	number, index uint64
	head          string
	from, size    int
	// read is set by a capture, for its write.
	read EntryReader
}

const loggedRecordBytes = 64

// inLog stands for the value of such a record in its list.
var inLog = []byte{}

// Entry is the one that a shard is applying. Its Log may be nil.
type Entry struct {
	Log   *Log
	Index uint64
	Data  []byte
}

// AppendBulkFrom is AppendBulk for the value head+body, and keeps neither. Only GetLater finds this record.
// It takes no memory if the entry has just one byte behind body, as it has behind the last field of its last command.
func (s *Shard) AppendBulkFrom(e Entry, space uint64, head string, body []byte) (number uint64) {
	from := len(e.Data) - 1 - len(body)
	if s.dead || e.Log == nil || len(body) < leastLoggedBytes || from < len(head) || !e.Log.Room.IsOpen.Load() || !bytes.Equal(e.Data[from:][:len(body)], body) {
		return s.AppendBulk(space, slices.Concat([]byte(head), body))
	}
	number = s.AppendBulk(space, inLog)
	sp := s.spaces[space]
	sp.bulk.logged = append(sp.bulk.logged, loggedRecord{log: e.Log, number: number, index: e.Index, head: head, from: from, size: len(body)})
	sp.chargeRecords(loggedRecordBytes)
	e.Log.Bytes.Add(int64(len(body)))
	return number
}

// findLogged returns nil unless a record of these changes was left in the log.
func (c *bulkChanges) findLogged(number uint64) *loggedRecord {
	if i, found := slices.BinarySearchFunc(c.logged, number, func(r loggedRecord, n uint64) int { return cmp.Compare(r.number, n) }); found {
		return &c.logged[i]
	}
	return nil
}

// loggedAt returns nil unless the record with this key exists, and is only in the log.
func (sp *space) loggedAt(key string) *loggedRecord {
	if !isBulk(key) || len(sp.bulk.logged)+len(sp.savingBulk.logged) == 0 {
		return nil
	}
	number := lastNumber([]byte(key))
	if value, _ := sp.changedBulk(number); value == nil {
		return nil
	}
	return cmp.Or(sp.bulk.findLogged(number), sp.savingBulk.findLogged(number))
}

// load returns the record's value, which lies in the buffer.
func (r *loggedRecord) load(read EntryReader, buffer *[]byte) ([]byte, error) {
	entry, err := read(buffer)
	if err != nil {
		return nil, err
	}
	value := entry[r.from-len(r.head) : r.from+r.size]
	copy(value, r.head)
	return value, nil
}

// locateLogged runs on the loop, as the changes are captured.
func (c *bulkChanges) locateLogged() {
	for i := range c.logged {
		c.logged[i].read = c.logged[i].log.Reader(c.logged[i].index)
	}
}

// valueBytes is the size of the value that an edit sets.
func (ed *edit) valueBytes() int {
	if ed.logged != nil {
		return len(ed.logged.head) + ed.logged.size
	}
	return len(ed.value)
}

// getLogged is GetLater for such a record.
func (sp *space) getLogged(key string, r loggedRecord, done func(value []byte)) {
	s, e := sp.shard, sp.shard.engine
	read, retry := r.log.Reader(r.index), func() { s.GetLater(sp.id, key, done) }
	var (
		value []byte
		err   error
	)
	e.env.Go(func() { value, err = r.load(read, new([]byte)) }, func() {
		switch {
		case e.closed || e.Err() != nil:
		case err == nil:
			done(value)
		case s.spaces[sp.id] != sp || sp.loggedAt(key) == nil: // The log may have been released meanwhile.
			retry()
		default:
			r.log.Failed(err, retry)
		}
	})
}
