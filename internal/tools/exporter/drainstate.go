package exporter

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/storage"
)

const stateSuffix = ".drain"

// roundsMark starts a state's Layout, so that a release which would replay only one of its rounds refuses it.
const roundsMark = "7:"

type drainState struct {
	ID      string `json:"id"`
	Cluster string `json:"cluster"`
	Space   uint64 `json:"space"`
	Pattern string `json:"pattern"`
	Layout  string `json:"layout"`
	// Bag is the encoded pattern of the present round.
	Bag []byte `json:"bag"`
	// EarlierBag is the one before, which the last saved takes may belong to. Releases before 0.3 wrote none.
	EarlierBag []byte `json:"earlier_bag,omitempty"`
	Take       uint64 `json:"take"`
	// TakeTuples is the most that a take asks for, or 0 for a whole batch.
	TakeTuples uint32 `json:"take_tuples,omitempty"`
	// End is the first take that the round must not make, or 0.
	End uint64 `json:"end,omitempty"`
	// Rounds has those of the takes that were saved last, and all that have been begun since. Releases before 0.7 wrote none.
	Rounds []round `json:"rounds,omitempty"`
	// Refused are the takes that the cluster has refused for a job. Before version 7 it keeps no record of those.
	Refused []uint64 `json:"refused,omitempty"`
	// Before are takes of earlier parts that the latest backup may have as not acknowledged.
	Before []savedTakes `json:"before,omitempty"`
	// Origins are the clusters from which Cluster was restored.
	Origins []string `json:"origins,omitempty"`
	// Branch tells Cluster from those that run on copies of its folders. Releases before 0.7 wrote none.
	Branch string `json:"branch,omitempty"`
	// Returning is set if the present take may have been put back, and Forgets once a run may have written tuples that had a priority.
	// Later runs keep to both, whatever their options.
	Returning bool `json:"returning,omitempty"`
	Forgets   bool `json:"forgets,omitempty"`
	// Undoing says that a take which is Returning goes back by an undo, and not by an out.
	Undoing bool `json:"undoing,omitempty"`
	// Returned is set if priorities keep this run from emptying its bags.
	Returned bool `json:"returned,omitempty"`
	// Acknowledged is the number of the first take that may not be.
	Acknowledged uint64 `json:"acknowledged"`
	Bytes        int64  `json:"bytes"`
	// Fingerprint is that of the file's first Bytes. Releases before 0.3 wrote none.
	Fingerprint string `json:"fingerprint,omitempty"`
	Tuples      uint64 `json:"tuples"`
	// Idle is set between rounds, when the file has all that was taken.
	Idle bool `json:"idle,omitempty"`
	// Waits is set if the cluster's backups were continuous when the drain last asked.
	Waits bool `json:"waits,omitempty"`
	// Salvaged is set if the file has rows from takes that were never saved, which no other cluster is known to have made.
	Salvaged bool `json:"salvaged,omitempty"`
	// Converted is set once the Parquet file is whole, and its spool may be deleted.
	Converted bool `json:"converted,omitempty"`
}

func (e Export) newState() drainState {
	return drainState{ID: rand.Text(), Pattern: notation.Text(e.Pattern.Encoded), Layout: fmt.Sprintf("%s%+v", roundsMark, e.Layout), Bag: e.Pattern.Encoded}
}

// resume goes on from a saved state, if that is of the same command.
func (d *drain) resume(saved drainState) error {
	wanted := d.state
	if d.state, d.resumed = saved, true; saved.Bag == nil { // Release 0.1 took only the pattern's own matches, and saved no bag.
		d.state.Bag = wanted.Bag
	}
	d.state.Layout, d.kept = wanted.Layout, saved
	if saved.Pattern != wanted.Pattern || roundsMark+strings.TrimPrefix(saved.Layout, roundsMark) != wanted.Layout {
		return fmt.Errorf("%s holds an unfinished drain of %s; finish it with the same pattern and options", d.path, saved.Pattern)
	}
	return nil
}

func (s *drainState) startRound(bag []byte) {
	if !slices.Equal(bag, s.Bag) {
		s.EarlierBag, s.Bag = s.Bag, bag
	}
	s.Idle = false
}

// drainPath follows links, so that all names of a file lead to one state. A drain that has its state
// beside a link keeps it there.
func drainPath(path string) string {
	if target, err := filepath.EvalSymlinks(path); err == nil && !exists(path+stateSuffix) {
		return target
	}
	return path
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// HasUnfinishedDrain reports whether a drain to path has begun and not ended.
func HasUnfinishedDrain(path string) bool {
	return !storage.InBucket(path) && exists(drainPath(path)+stateSuffix)
}

// openDrain locks the file at path, and returns to the last saved point of its drain, if it has one.
// It writes nothing to the file.
func (e Export) openDrain(path string) (d *fileDrain, err error) {
	d = &fileDrain{drain: drain{Export: e, path: drainPath(path), state: e.newState()}}
	d.to = d
	switch {
	case openedAs(path) != nil:
		return nil, fmt.Errorf("%s is a stream of this program, so a drain could lose tuples in it; name a file", path)
	case !d.isParquet():
		d.file, err = openDrainFile(d.path)
		d.path = drainPath(d.path) // a link may have had no target until now
	case exists(d.path) && !exists(d.path+stateSuffix):
		return nil, fmt.Errorf("%s exists, and a Parquet file cannot be added to; name another", path)
	default:
		d.file, err = openDrainFile(d.path + spoolSuffix)
	}
	if err != nil {
		return nil, err
	}
	if err = d.loadState(); err == nil {
		err = d.file.adopt(d.state.ID)
	}
	if err != nil {
		d.close()
		return nil, err
	}
	return d, nil
}

func (d *fileDrain) loadState() error {
	name, statePath := d.file.file.Name(), d.path+stateSuffix
	saved, err := os.ReadFile(statePath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	var found drainState
	d.resumed, d.saved = true, saved
	if err := json.Unmarshal(saved, &found); err != nil {
		return fmt.Errorf("%s is damaged: %w", statePath, err)
	}
	if err := d.resume(found); err != nil {
		return err
	}
	switch s := d.state; {
	case s.Converted:
		return nil
	case d.file.length < s.Bytes:
		return fmt.Errorf("%s is shorter than its unfinished drain left it; put it back, or remove %s to go on without those tuples and the batches that were on their way", name, statePath)
	}
	d.file.returnTo(d.state.Bytes)
	if d.state.Fingerprint == "" { // a drain from before 0.3, which took tuples of any priority
		d.state.Forgets, d.file.otherMembers = true, d.Layout.Gzip
	}
	fingerprint, err := d.file.fingerprint()
	if err == nil && d.state.Fingerprint != "" && fingerprint != d.state.Fingerprint {
		return fmt.Errorf("%s is not as its unfinished drain left it; put that file back, and run the drain again", name)
	}
	return err
}

// begin prepares the file of a new drain. A spool that has lost its state is the only copy of its tuples, so it is continued.
func (d *fileDrain) begin(ctx context.Context) error {
	if d.file.length == 0 {
		return nil
	}
	if d.isParquet() {
		d.file.returnTo(0)
		if err := d.keepWholeRest(); err != nil {
			return err
		}
		d.Note(fmt.Sprintf("%s is from an earlier drain, and its tuples are included", d.file.file.Name()))
		return nil
	}
	joint, err := d.Layout.Joint(io.NewSectionReader(interruptible{ctx, d.file.file}, 0, d.file.length), d.Pattern)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if err != nil {
		return fmt.Errorf("cannot add to %s, since %w; name another file", d.path, err)
	}
	_, err = d.file.Write(joint)
	return err
}

// interruptible fails its reads once its context has ended.
type interruptible struct {
	ctx  context.Context
	file io.ReaderAt
}

func (i interruptible) ReadAt(p []byte, offset int64) (int, error) {
	if err := i.ctx.Err(); err != nil {
		return 0, err
	}
	return i.file.ReadAt(p, offset)
}

// keepWholeRest accepts the whole tuples behind the saved length, for a drain that cannot ask for them again.
func (d *fileDrain) keepWholeRest() error {
	if d.isParquet() {
		survey, err := surveySpool(d.file.rest(), d.Pattern)
		if errors.Is(err, errOtherTuples) {
			return fmt.Errorf("%s is from an unfinished drain, and %w; run this with that drain's pattern", d.file.file.Name(), err)
		}
		if _, unreadable := errors.AsType[*fs.PathError](err); unreadable {
			return err
		}
		d.file.confirm(survey.bytes)
		d.state.Tuples += survey.tuples
	} else {
		rest, err := io.ReadAll(d.file.rest())
		if err != nil {
			return err
		}
		length, rows := d.Layout.WholeRows(rest)
		if d.file.length == 0 && rows > 0 && d.Layout.HasHeader() {
			rows--
		}
		d.file.confirm(int64(length))
		d.state.Tuples += rows
	}
	return d.file.cutRest(nil)
}

func (d *fileDrain) save() (err error) {
	if err := d.file.sync(); err != nil {
		return err
	}
	if d.state.Fingerprint, err = d.file.fingerprint(); err != nil {
		return err
	}
	d.state.Bytes = d.file.length
	return d.store(d.state)
}

func (d *fileDrain) savePlan(plan drainState) error {
	if err := d.file.sync(); err != nil {
		return err
	}
	return d.store(plan)
}

func (d *fileDrain) store(s drainState) error {
	state, err := json.Marshal(s)
	if err == nil {
		err = writeState(d.path+stateSuffix, state)
	}
	if err == nil {
		d.saved = state
	}
	return err
}

func writeState(path string, state []byte) error {
	return replaceFile(context.Background(), path, func(w io.Writer) error {
		_, err := w.Write(state)
		return err
	})
}

// errSpaceGone is how a cluster answers for a space that has been emptied or dropped.
var errSpaceGone = &errcode.Error{Code: errcode.NoSpace}

// checkOrigin makes sure that a resumed drain can repeat its takes in its space of this cluster.
// It returns errSpaceGone if nobody can any more.
func (d *drain) checkOrigin(ctx context.Context, cluster string) error {
	sameCluster, sameSpace := cluster == d.state.Cluster, d.Space.ID == d.state.Space
	switch {
	case sameCluster && sameSpace:
		if isSame, err := d.isWhereSaved(ctx, cluster, &d.state); isSame || err != nil {
			return err
		}
		// Its unsaved rows are not forgotten, since a recovery may have left no other copy of them.
		if continues, err := d.continuesIn(ctx, cluster); continues || err != nil {
			return err
		}
	case sameCluster:
		return d.checkOtherSpace(ctx)
	case sameSpace:
		if continues, err := d.continuesIn(ctx, cluster); err != nil {
			return err
		} else if continues {
			return d.to.forgetUnsaved()
		}
	default:
		isUnsaved := d.state.hasOnlyHeldTakes()
		if err := d.askBackups(ctx); err != nil {
			return err
		}
		if lastSpace, isOrigin := d.backups.LastSpaces[d.state.Cluster]; isOrigin && d.state.Space <= lastSpace {
			return d.checkOtherSpace(ctx)
		} else if isOrigin && isUnsaved { // Its space was made or emptied after the instant, so none of its takes has happened.
			return d.to.forgetUnsaved()
		}
	}
	return fmt.Errorf("%s holds an unfinished drain of another cluster, or this one comes from a copy, a recovery or a backup that is older than the file's rows; "+
		"finish it in the cluster that it began in, or, if that is gone, add --salvage", d.path)
}

// checkOtherSpace always fails, and with errSpaceGone if the drain's own space no longer exists.
func (d *drain) checkOtherSpace(ctx context.Context) error {
	origin := d.Space
	origin.ID = d.state.Space
	if _, err := origin.Call(ctx, wire.Request{Op: wire.OpRdp, Pattern: d.state.Bag}); err != nil {
		return err
	}
	return fmt.Errorf("%s holds an unfinished drain of another space; finish it there", d.path)
}

// knowsSavedTakes reports whether the cluster, which may be a restored one, has made every take that is
// in the file. The last few stand for all, since a take starts only once the one that many before it has ended.
// With none saved, any of the first few shows that this is the drain's cluster.
func (d *drain) knowsSavedTakes(ctx context.Context) (bool, error) {
	var takes []uint64
	for take := cmp.Or(d.state.Take, session.PagesInFlight); take > 0 && len(takes) < session.PagesInFlight; take-- {
		if !slices.Contains(d.state.Refused, take-1) {
			takes = append(takes, take-1)
		}
	}
	known, bags := 0, d.recentBags()
	for _, take := range takes {
		switch knows, err := d.knowsTake(ctx, take, bags); {
		case err != nil:
			return false, err
		case knows:
			known++
		}
	}
	return known > 0 && (known == len(takes) || d.state.Take == 0), nil
}

// knowsTake repeats a take with each pattern that it may have had, since the pattern decides which shard is asked.
func (d *drain) knowsTake(ctx context.Context, take uint64, bags [][]byte) (bool, error) {
	for _, bag := range bags {
		request := d.request(wire.OpInp, take)
		request.Pattern, request.Cancel = bag, true // it takes nothing, and leaves the name open
		_, err := d.Space.Call(ctx, request)
		switch refusal, _ := errors.AsType[*errcode.Error](err); {
		case err == nil:
			return true, nil
		case refusal == nil || ctx.Err() != nil || errors.Is(err, context.DeadlineExceeded):
			return false, err
		case refusal.Code == errcode.OutcomeUnknown, refusal.Code == errcode.IDMismatch: // acknowledged, or of another bag on that shard
			return true, nil
		case command.IsUntakable(refusal.Message):
			return true, nil
		case refusal.Code != errcode.Timeout:
			return false, err
		}
	}
	return false, nil
}

// mostGuessedBags bounds the search for an earlier bag that a state does not name.
const mostGuessedBags = 1024

// recentBags returns the patterns that the last saved takes may have had. A round has more takes than are in flight, so two are enough.
func (d *drain) recentBags() [][]byte {
	bags := [][]byte{d.state.Bag}
	if d.state.EarlierBag != nil {
		return append(bags, d.state.EarlierBag)
	}
	for i, f := range d.Pattern.Fields {
		if d.state.Fingerprint != "" || !f.Wild || !isNumber(f.Kind) || len(bags) >= mostGuessedBags {
			continue
		}
		for _, bag := range bags {
			fields := tuple.MustParsePattern(bag).Fields
			fields[i].Kind = tuple.Int + tuple.Float - fields[i].Kind
			bags = append(bags, tuple.AppendFields(nil, fields))
		}
	}
	return bags
}
