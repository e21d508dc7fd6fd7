package exporter

// A drain removes tuples and must not lose one if it is killed at any point.
//
// Every take has a request ID made of the drain's random ID and a number, so a take
// can be asked for its tuples again. A small state file holds that ID, the number
// of the first take that is not yet safely in the output, and the output's length
// at that point. It is saved before the first take, and later only after the output
// has been synced. A second run cuts the output back to that length and repeats
// the takes from that number.
//
// Once a take is behind the saved state it is acknowledged, and the cluster frees its
// copy of the tuples. Most copies so never reach the cluster's disks.
//
// A round takes from one bag, with several takes in flight. Each answer starts another, except
// for a "none" after the round's first. Answers are the same when replayed, and a later run counts
// "none"s from a later point, so no take that an earlier run made lies beyond the end of the round
// that replays it. That round's "none"s may all be old, so they do not show that the bag is empty.
// A resumed drain therefore goes on to a new round for every bag, as a new drain does.

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/tabular"
)

const (
	stateSuffix = ".drain"
	// spoolSuffix names the file that collects tuples for Parquet, which cannot be continued.
	spoolSuffix = ".drain-tuples"
	saveEvery   = 200 * time.Millisecond
	// parallelAcknowledgements lets one round of consensus carry several.
	parallelAcknowledgements = 32
)

type drainState struct {
	ID      string `json:"id"`
	Cluster string `json:"cluster"`
	Space   uint64 `json:"space"`
	Pattern string `json:"pattern"`
	Layout  string `json:"layout"`
	// Bag is the encoded pattern of the present round, and Drained are those of all rounds so far.
	Bag     []byte   `json:"bag"`
	Drained [][]byte `json:"drained"`
	Take    uint64   `json:"take"`
	// Acknowledged is the number of the first take that may not be.
	Acknowledged uint64 `json:"acknowledged"`
	Bytes        int64  `json:"bytes"`
	Tuples       uint64 `json:"tuples"`
}

// Unfinished is the error of a drain that must be run again to complete its file.
type Unfinished struct{ error }

func (u Unfinished) Unwrap() error { return u.error }

type drain struct {
	Export
	path    string
	file    *os.File // the output, or the spool
	state   drainState
	resumed bool
}

// Drain moves the waiting matches to the end of the file at path, and counts them.
// Cluster tells the cluster from others.
func (e Export) Drain(ctx context.Context, path, cluster string) (uint64, error) {
	d := &drain{Export: e, path: path, state: drainState{
		ID: rand.Text(), Cluster: cluster, Space: e.Space.ID, Pattern: notation.Text(e.Pattern.Encoded), Layout: fmt.Sprintf("%+v", e.Layout),
		Bag: e.Pattern.Encoded, Drained: [][]byte{slices.Clone(e.Pattern.Encoded)},
	}}
	parquet := e.Layout.Format == tabular.Parquet
	err := d.open(parquet)
	if d.file != nil {
		defer func() { _ = d.file.Close() }() // synced by run
	}
	if err != nil {
		return 0, err
	}
	if err = d.run(ctx, parquet); err == nil && parquet {
		err = d.convert(tuple.Float)
		if errors.Is(err, tabular.ErrInexact) {
			err = d.convert(tuple.String) // the tuples have left the space, so they must be written somehow
		}
	}
	if err == nil {
		err = os.Remove(path + stateSuffix)
	}
	if err != nil {
		return 0, Unfinished{err}
	}
	if err = syncFolder(path); err == nil && parquet {
		err = os.Remove(d.file.Name())
	}
	return d.state.Tuples, err
}

// open locks the file, and starts a drain or returns to the last saved point of one.
func (d *drain) open(parquet bool) (err error) {
	path := d.path
	if parquet {
		_, noState := os.Stat(path + stateSuffix)
		if _, err := os.Stat(path); err == nil && noState != nil {
			return fmt.Errorf("%s exists, and a Parquet file cannot be added to; name another", path)
		}
		path += spoolSuffix
	}
	if d.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o666); err != nil {
		return err
	}
	if err := syscall.Flock(int(d.file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("cannot lock %s; is another drain writing to it? %w", path, err)
	}
	info, err := d.file.Stat()
	if err != nil {
		return err
	}
	if !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a plain file, so a drain could lose tuples in it", path)
	}
	switch saved, err := os.ReadFile(d.path + stateSuffix); {
	case err == nil:
		return d.resume(saved, info.Size())
	case !errors.Is(err, fs.ErrNotExist):
		return err
	case parquet:
		if err := d.file.Truncate(0); err != nil {
			return err
		}
	}
	return d.save()
}

func (d *drain) resume(saved []byte, size int64) error {
	wanted := d.state
	d.resumed = true
	if err := json.Unmarshal(saved, &d.state); err != nil {
		return fmt.Errorf("%s is damaged: %w", d.path+stateSuffix, err)
	}
	switch s := d.state; {
	case s.Cluster != wanted.Cluster || s.Space != wanted.Space:
		return fmt.Errorf("%s holds an unfinished drain of another space or cluster, or of a space since emptied", d.path)
	case s.Pattern != wanted.Pattern || s.Layout != wanted.Layout:
		return fmt.Errorf("%s holds an unfinished drain of %s; finish it with the same pattern and options", d.path, s.Pattern)
	case size < s.Bytes:
		return fmt.Errorf("%s is shorter than its unfinished drain left it; put it back, or remove %s to go on without those tuples",
			d.file.Name(), d.path+stateSuffix)
	}
	if err := d.file.Truncate(d.state.Bytes); err != nil {
		return err
	}
	// The last run may have died before its state was durable, and takes are about to be acknowledged.
	return d.save()
}

func (d *drain) save() (err error) {
	if err := d.file.Sync(); err != nil {
		return err
	}
	if d.state.Bytes, err = d.file.Seek(0, io.SeekEnd); err != nil {
		return err
	}
	return replaceFile(d.path+stateSuffix, func(w io.Writer) error { return json.NewEncoder(w).Encode(d.state) })
}

func (d *drain) run(ctx context.Context, parquet bool) error {
	write := d.spool
	if !parquet {
		writer, err := d.Layout.NewWriter(d.file, d.Pattern, d.state.Bytes > 0)
		if err != nil {
			return err
		}
		write = writer.WriteBatch
	}
	if d.resumed {
		if err := d.round(ctx, write); err != nil {
			return err
		}
	}
	for _, bag := range d.bags() {
		d.state.Bag, d.state.Drained = bag, withBag(d.state.Drained, bag)
		if err := d.save(); err != nil {
			return err
		}
		if err := d.round(ctx, write); err != nil {
			return err
		}
	}
	return nil
}

// round takes from the state's bag until it is empty, and leaves every take saved and acknowledged.
func (d *drain) round(ctx context.Context, write func(batch []byte) error) error {
	var takes []session.Awaited
	startTake := func() {
		takes = append(takes, d.Space.Start(ctx, d.request(wire.OpInp, d.state.Take+uint64(len(takes)))))
	}
	for range session.PagesInFlight {
		startTake()
	}
	saved, acknowledged := time.Now(), d.startAcknowledging(ctx)
	for nones := 0; len(takes) > 0; {
		reply, err := takes[0]()
		if err != nil {
			return err
		}
		takes = takes[1:]
		if reply.Count == 0 {
			nones++
		}
		d.state.Take++
		if reply.Count > 0 || nones == 1 {
			startTake()
		}
		if err := write(reply.Tuples); err != nil {
			return err
		}
		d.state.Tuples += reply.Count
		d.Progress(reply.Count, reply.Priority)
		if len(takes) == 0 || time.Since(saved) > saveEvery {
			if err := errors.Join(acknowledged(), d.save()); err != nil {
				return err
			}
			saved, acknowledged = time.Now(), d.startAcknowledging(ctx)
		}
	}
	return acknowledged()
}

func (d *drain) request(op wire.Op, take uint64) wire.Request {
	// With numbers of one width, the records of successive takes lie together on the cluster's disks.
	return wire.Request{Op: op, Pattern: d.state.Bag, Max: limits.BatchTuples, Name: fmt.Sprintf("drain/%s/%010d", d.state.ID, take)}
}

// startAcknowledging acknowledges the takes before the present one, which must all be saved.
// It returns a function that waits for that.
func (d *drain) startAcknowledging(ctx context.Context) func() error {
	var group errgroup.Group
	group.SetLimit(parallelAcknowledgements)
	end := d.state.Take
	for take := d.state.Acknowledged; take < end; take++ {
		request := d.request(wire.OpAcknowledge, take)
		group.Go(func() error {
			_, err := d.Space.Call(ctx, request)
			return err
		})
	}
	return func() (err error) {
		if err = group.Wait(); err == nil {
			d.state.Acknowledged = end
		}
		return err
	}
}

func (d *drain) spool(batch []byte) error {
	_, err := d.file.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(batch))), batch...))
	return err
}

// convert writes the spool's tuples as the output. A column of ints and floats gets the kind mixed.
func (d *drain) convert(mixed tuple.Kind) error {
	return replaceFile(d.path, func(w io.Writer) error { return d.copySpool(w, columns(d.state.Drained, mixed)) })
}

func (d *drain) copySpool(w io.Writer, pattern *tuple.Pattern) error {
	writer, err := d.Layout.NewWriter(w, pattern, false)
	if err != nil {
		return err
	}
	spool := bufio.NewReader(io.NewSectionReader(d.file, 0, d.state.Bytes))
	for {
		batch, err := wire.ReadFrame(spool, limits.FrameBytes)
		if errors.Is(err, io.EOF) {
			return writer.Close()
		}
		if err == nil {
			err = writer.WriteBatch(batch)
		}
		if err != nil {
			return err
		}
	}
}
