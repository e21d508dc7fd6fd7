package sim

import (
	"fmt"
	"io"
	"time"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// RunWatches is RunWide for readers that follow tuples which are being written, delayed, moved and taken.
func RunWatches(seed uint64, log io.Writer) (Report, error) {
	return perform(seed, log, func(s *simulation, t *world.Task) {
		f := &feed{s: s}
		s.playWide(t, []wideWorkload{{f.start, f.audit}})
	})
}

// feed is tuples of the form (name, serial, serial modulo 3).
type feed struct {
	s *simulation
	// takenAt has, for each serial, when its take was answered, or zero.
	takenAt []time.Duration
	readers []*feedReader
}

var feedNames = []string{"feed", "other feed"}

const serialsInARow = 16

type feedReader struct {
	*feed
	pattern []byte
	cursor  []byte
	began   time.Duration
	got     map[int64]bool
}

func feedTuple(serial int) []byte { return encode(feedNames[serial/serialsInARow%2], serial, serial%3) }

func (f *feed) start(s *simulation, _ *world.Task, _ *client) {
	for _, operation := range []func(*world.Task, *client){f.write, f.move, f.take} {
		s.actor(s.newClient(), operation)
	}
	patterns := [][]byte{encode(feedNames[0], tuple.Int, tuple.Int), encode(feedNames[0], tuple.Any, 1), encode(tuple.String, tuple.Int, tuple.Int)}
	for range 4 {
		r := &feedReader{feed: f, pattern: world.Pick(s.World, patterns...), got: map[int64]bool{}}
		f.readers = append(f.readers, r)
		s.actor(s.newClient(), r.read)
	}
}

func (f *feed) write(t *world.Task, c *client) {
	var batch []byte
	for range 1 + f.s.Rand.IntN(6) {
		batch, f.takenAt = append(batch, feedTuple(len(f.takenAt))...), append(f.takenAt, 0)
		if len(f.takenAt)%serialsInARow == 0 { // An out of two bags would not be atomic.
			break
		}
	}
	schedule := wire.Schedule{Priority: world.Pick[uint8](f.s.World, 0, 1, 2), DelayMillis: world.Pick[uint64](f.s.World, 0, 0, 0, 50)}
	if reply := c.insist(t, wire.Request{Op: wire.OpOut, Space: f.s.space, Tuples: schedule.Before(batch)}); reply.Code != "" {
		f.s.unexpected("a write to a feed", reply)
	}
	t.Sleep(0, 30*time.Millisecond)
}

func (f *feed) anyPattern() []byte {
	return encode(world.Pick[any](f.s.World, feedNames[0], feedNames[1], tuple.String), tuple.Int, world.Pick[any](f.s.World, tuple.Int, 0, 1))
}

// move keeps to one priority for a while, so that its batches change many tuples.
func (f *feed) move(t *world.Task, c *client) {
	request := wire.Request{Op: wire.OpMove, Space: f.s.space, Pattern: f.anyPattern(), Max: 9, ToPriority: new(uint8(f.s.Now() / (7 * time.Second) % 3))}
	f.s.counts["watched tuples moved"] += int(c.do(t, request).Count)
	t.Sleep(0, 30*time.Millisecond)
}

func (f *feed) take(t *world.Task, c *client) {
	for _, taken := range decodeAll(c.do(t, wire.Request{Op: wire.OpInp, Space: f.s.space, Pattern: f.anyPattern(), Max: 20}).Tuples) {
		f.takenAt[taken[1].(int64)] = f.s.Now()
		f.s.counts["watched tuples taken"]++
	}
	t.Sleep(0, 80*time.Millisecond)
}

func (r *feedReader) read(t *world.Task, c *client) {
	if r.s.Chance(0.005) {
		r.cursor, r.began, r.got = nil, r.s.Now(), map[int64]bool{}
		r.s.counts["watches begun"]++
	}
	if r.s.Chance(0.1) {
		c = r.s.anyClient()
	}
	r.readPage(t, c, world.Pick[uint32](r.s.World, 0, 0, 0, 4), time.Second)
}

// readPage may stop in the middle of the page. It reports whether there was one.
func (r *feedReader) readPage(t *world.Task, c *client, most uint32, maxWait time.Duration) bool {
	s := r.s
	reply := c.start(wire.Request{Op: wire.OpWatch, Space: s.space, Pattern: r.pattern, Cursor: r.cursor, Max: most}, maxWait).wait(t)
	if reply.Code == string(errcode.Timeout) {
		return false
	}
	page := decodeAll(reply.Tuples)
	if reply.Code != "" || len(page) != int(reply.Count) || most > 0 && len(page) > int(most) {
		s.unexpected("a watch", reply)
	}
	unread := 0
	if len(page) > 0 && s.Chance(0.2) {
		unread = 1 + s.Rand.IntN(len(page))
		s.counts["cursors into pages"]++
	}
	for _, values := range page[:len(page)-unread] {
		serial := values[1].(int64)
		describe := func() string { return fmt.Sprint(values, " for ", decodeAll(r.pattern)) }
		s.require(!r.got[serial], "a watch has repeated a tuple", describe)
		s.require(r.wants(int(serial)) && (r.takenAt[serial] == 0 || r.takenAt[serial] >= r.began), "a watch has given a tuple that was not there", describe)
		r.got[serial] = true
	}
	r.cursor, _ = wire.ParseWatchCursor(reply.WatchCursor(unread))
	return true
}

func (r *feedReader) wants(serial int) bool {
	return tuple.MustParsePattern(r.pattern).Matches(feedTuple(serial))
}

func (f *feed) audit(s *simulation, t *world.Task, c *client) {
	for _, r := range f.readers {
		for r.readPage(t, c, 0, progressTime) {
		}
		for serial, takenAt := range f.takenAt {
			s.require(takenAt != 0 || !r.wants(serial) || r.got[int64(serial)], "a watch has missed a tuple", func() string {
				counts := c.do(t, wire.Request{Op: wire.OpCount, Space: s.space, Pattern: feedTuple(serial)})
				return fmt.Sprintf("%d for %v; %d waiting, %d delayed", serial, decodeAll(r.pattern), counts.Count, counts.Delayed)
			})
		}
	}
}
