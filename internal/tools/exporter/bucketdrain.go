package exporter

// In a bucket, one record has the drain's state, so any machine can go on from it. Rows go straight into the upload
// of a part, and each save that has new rows ends one:
//
//  1. The part is stored under a hidden name that no other run uses, and its footer is read back.
//  2. One conditional write replaces the record, with the new state and that name. This commits the part.
//  3. The part is moved to its own name. A run that finds a name in the record first repeats this step.
//
// Only then are the part's takes acknowledged. Until step 2, a later run repeats them into a part of its own.
//
// A part that waits for a backup between steps 1 and 2 is named in the record too. If its space is emptied meanwhile,
// it is the only copy of its rows, and a later run commits it.
//
// A bucket has no lock, and a dead drain looks like a slow one. So a new run takes over by its first save, and the
// earlier one fails at its next. Until then that makes only takes which the new one repeats (drain.go), and it
// commits and acknowledges no further one. models/bucket_drain.pml checks this.

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/sys/pace"
	"github.com/shardline/shardline/internal/tools/storage"
	"github.com/shardline/shardline/internal/tools/tabular"
)

const (
	recordName = ".drain"
	// stagedPrefix starts the hidden names of parts.
	stagedPrefix = ".next-"
	// sparePrefix starts the name of a part's copy that is kept because the part itself was never seen.
	sparePrefix = ".spare-"
)

// folderRecord is all that drains know of a folder in a bucket.
type folderRecord struct {
	// Run is the process that wrote the record.
	Run     string `json:"run"`
	Columns string `json:"columns"`
	// Unfinished is the state of a drain that has not ended.
	Unfinished *drainState `json:"unfinished,omitempty"`
	// Later has those of the drains that have begun while it was held for a backup, in order.
	Later []*drainState `json:"later,omitempty"`
	// Held has the stored parts of those drains, by their IDs. Each has rows from its drain's saved state on.
	Held map[string]*stagedPart `json:"held,omitempty"`
	// Committed may still have its hidden name.
	Committed *stagedPart `json:"committed,omitempty"`
	// Last has the final state of the last drain from each space.
	Last map[uint64]*drainState `json:"last,omitempty"`
}

func (r *folderRecord) drains() []*drainState {
	if r.Unfinished == nil {
		return nil
	}
	return append([]*drainState{r.Unfinished}, r.Later...)
}

// setDrain replaces or adds the state of a drain, or with nil removes it.
func (r *folderRecord) setDrain(id string, state *drainState) {
	all := r.drains()
	if i := slices.IndexFunc(all, func(s *drainState) bool { return s.ID == id }); i >= 0 {
		all[i] = state
	} else {
		all = append(all, state)
	}
	all = slices.DeleteFunc(all, func(s *drainState) bool { return s == nil })
	if r.Unfinished, r.Later = nil, nil; len(all) > 0 {
		r.Unfinished, r.Later = all[0], all[1:]
	}
}

// setHeld replaces or removes a drain's held part. The next write deletes the earlier one, unless that commits it.
func (f *bucketFolder) setHeld(id string, part *stagedPart) {
	if old := f.record.Held[id]; old != nil && old != part && old != f.record.Committed {
		f.strays = append(f.strays, old.Hidden)
	}
	if delete(f.record.Held, id); part != nil {
		if f.record.Held == nil {
			f.record.Held = map[string]*stagedPart{}
		}
		f.record.Held[id] = part
	}
}

func (r *folderRecord) holds(hidden string) bool {
	for _, part := range r.Held {
		if part.Hidden == hidden {
			return true
		}
	}
	return false
}

type stagedPart struct {
	Hidden string `json:"hidden"`
	Name   string `json:"name"`
	Rows   uint64 `json:"rows"`
}

// bucketFolder is a partFolder in a bucket.
type bucketFolder struct {
	Folder
	run    string
	note   func(message string)
	stored *storage.Record
	record folderRecord
	// open counts the open parts, which are the record's first drains.
	open int
	// published counts the rows that have become visible since the last part ended.
	published uint64
	// isTidy is set once the run has looked for strays. Those are the hidden parts of other runs, which none can
	// commit once this one has replaced the record that it read before it listed them.
	isTidy bool
	strays []string
}

func (f *bucketFolder) close()              {}
func (f *bucketFolder) hasUnfinished() bool { return len(f.record.drains()) > f.open }

func (f *bucketFolder) lastParts(space uint64) (map[string]*drainState, error) {
	if last := f.record.Last[space]; last != nil {
		return map[string]*drainState{f.Path + recordName: last}, nil
	}
	return nil, nil
}

func (f *bucketFolder) read(ctx context.Context) (err error) {
	var content json.RawMessage
	if f.stored == nil {
		f.stored, content, err = storage.OpenRecord(ctx, f.Path+recordName)
	} else {
		content, err = f.stored.Read(ctx)
	}
	if f.record, f.strays = (folderRecord{}), nil; err != nil || content == nil {
		return err
	}
	if err := json.Unmarshal(content, &f.record); err != nil {
		return fmt.Errorf("%s is damaged: %w", f.Path+recordName, err)
	}
	return nil
}

// adopt reads the record, and refuses a folder whose parts have other columns.
func (f *bucketFolder) adopt(ctx context.Context, e Export) error {
	if err := f.read(ctx); err != nil {
		return err
	}
	found, wanted := f.record.Columns, e.Layout.Columns(e.Pattern)
	if f.record.Columns = wanted; found == "" || found == wanted {
		return nil
	}
	entries, err := storage.ReadDir(ctx, f.Path)
	if err == nil && (f.hasUnfinished() || slices.ContainsFunc(entries, isPart)) {
		return f.errOtherColumns(found, wanted)
	}
	return err
}

// write replaces the record, and then does what that allows.
func (f *bucketFolder) write(ctx context.Context) error {
	f.record.Run = f.run
	if err := f.stored.Write(ctx, f.record); err != nil {
		return err
	}
	for ; len(f.strays) > 0; f.strays = f.strays[1:] {
		if err := storage.Remove(ctx, f.Path+f.strays[0]); err != nil {
			return err
		}
	}
	return f.publish(ctx)
}

func (f *bucketFolder) publish(ctx context.Context) error {
	part := f.record.Committed
	if part == nil {
		return nil
	}
	err := storage.Move(ctx, f.Path+part.Hidden, f.Path+part.Name)
	if errors.Is(err, storage.ErrMoveUnseen) {
		spare := f.Path + sparePrefix + strings.TrimSuffix(part.Name, ".parquet")
		if err = storage.Move(ctx, f.Path+part.Hidden, spare); err == nil {
			f.note(fmt.Sprintf("%s was taken away before the store had confirmed it; if no reader has got it, its rows are in %s", part.Name, spare))
		}
	}
	if err != nil {
		return err
	}
	f.record.Committed, f.published = nil, f.published+part.Rows
	return nil
}

func (f *bucketFolder) findStrays(ctx context.Context) error {
	if f.isTidy {
		return nil
	}
	entries, err := storage.ReadDir(ctx, f.Path)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), stagedPrefix) && !f.record.holds(entry.Name()) {
			f.strays = append(f.strays, entry.Name())
		}
	}
	f.isTidy = true
	return err
}

func (f *bucketFolder) openPart(ctx context.Context, e Export) (openPart, error) {
	if f.open == 0 { // Otherwise the run goes on from its own record, or has been overtaken.
		if err := f.adopt(ctx, e); err != nil {
			return openPart{}, err
		}
	}
	d := &bucketDrain{drain: drain{Export: e, path: f.Path, state: e.newState()}, ctx: ctx, folder: f}
	if d.to = d; f.hasUnfinished() {
		if err := d.resume(*f.record.drains()[f.open]); err != nil {
			return openPart{}, err
		}
	}
	err := f.publish(ctx)
	if err == nil {
		err = f.findStrays(ctx)
	}
	if err != nil {
		return openPart{}, d.stop(err)
	}
	f.open++
	return openPart{&d.drain, func(ending error) (rows uint64, _ error) {
		if f.open--; d.part != nil {
			d.part.Discard()
		}
		if rows, f.published = f.published, 0; ending != nil && !d.hasSaved { // A drain that is refused has not begun, though it has moved another's part.
			rows = 0
		}
		return rows, ending
	}}, nil
}

func (f *bucketFolder) salvagePart(ctx context.Context, e Export) (uint64, error) {
	p, err := f.openPart(ctx, e)
	if err != nil {
		return 0, err
	}
	if p.resumed && !p.state.Idle {
		p.Note("the batches that were on their way when the drain stopped are not in the folder")
	}
	_, err = p.to.salvage()
	return p.end(err)
}

// bucketDrain is a drain to a folder of a bucket.
type bucketDrain struct {
	drain
	ctx    context.Context
	folder *bucketFolder
	// part has the rows since the last save, if there are any.
	part *partUpload
	// staged has them once they are stored.
	staged *stagedPart
	// hasSaved is set before the run's first take.
	hasSaved bool
	// failure ends all saving, since the state may then be ahead of the rows.
	failure error
}

type partUpload struct {
	storage.Draft
	rows   tabular.Writer
	hidden string
}

func (d *bucketDrain) begin(context.Context) error { return nil }
func (d *bucketDrain) endRound() error             { return nil }

func (d *bucketDrain) forgetUnsaved() error {
	d.folder.setHeld(d.state.ID, nil)
	return nil
}

// isSaveDue leaves saves to the ends of rounds, since more would make small parts.
func (d *bucketDrain) isSaveDue(time.Time) bool { return false }

func (d *bucketDrain) newWriter() (func(batch []byte) error, error) {
	return func(batch []byte) error {
		if d.failure == nil && len(batch) > 0 {
			d.failure = d.addRows(batch)
		}
		return d.failure
	}, nil
}

func (d *bucketDrain) addRows(batch []byte) error {
	if d.part == nil {
		id := rand.Text()
		draft, err := storage.For(d.path).Create(d.ctx, d.path+stagedPrefix+id, filePermissions)
		if err != nil {
			return err
		}
		d.part = &partUpload{Draft: draft, hidden: stagedPrefix + id}
		if d.part.rows, err = d.Layout.NewParquetWriter(draft, d.Pattern, id); err != nil {
			return err
		}
	}
	d.state.Bytes += int64(len(batch))
	return d.part.rows.WriteBatch(batch)
}

// endRows frees the memory of the part's upload. The next write of the record names the part.
func (d *bucketDrain) endRows() error {
	if d.failure == nil && d.part != nil {
		d.failure = d.stagePart()
	}
	return d.failure
}

func (d *bucketDrain) save() error {
	if d.endRows() == nil && d.staged != nil {
		d.staged.Name = newPartName()
		d.folder.record.Committed, d.staged = d.staged, nil
		d.folder.setHeld(d.state.ID, nil)
	}
	return d.savePlan(d.state)
}

func (d *bucketDrain) savePlan(state drainState) error {
	if d.failure == nil {
		state.Rounds = slices.Clone(state.Rounds)
		d.folder.record.setDrain(state.ID, &state)
		d.failure = d.folder.write(d.ctx)
	}
	d.hasSaved = d.hasSaved || d.failure == nil
	return d.failure
}

// stagePart stores the part, and reads it back.
func (d *bucketDrain) stagePart() error {
	if err := d.part.rows.Close(); err != nil {
		return err
	}
	if err := d.part.Commit(); err != nil {
		return err
	}
	staged := &stagedPart{Hidden: d.part.hidden, Rows: d.state.Tuples - d.kept.Tuples}
	stored, err := tabular.SummarizeParquet(d.ctx, d.path+staged.Hidden)
	if err != nil || stored.Rows != staged.Rows {
		return cmp.Or(err, fmt.Errorf("%s has %d rows for %d tuples", d.path+staged.Hidden, stored.Rows, staged.Rows))
	}
	d.part.Discard()
	d.part, d.staged = nil, staged
	if held := d.folder.record.Held[d.state.ID]; held != nil && held.Rows > staged.Rows && errors.Is(d.ending, errSpaceGone) {
		d.folder.strays, d.staged = append(d.folder.strays, staged.Hidden), nil // This replay has not got as far.
	} else {
		d.folder.setHeld(d.state.ID, staged)
	}
	return nil
}

func (d *bucketDrain) salvage() (uint64, error) {
	if d.endRows() == nil && d.folder.record.Held[d.state.ID] != nil {
		d.staged = d.folder.record.Held[d.state.ID]
		d.state.Tuples, d.state.Salvaged = d.kept.Tuples+d.staged.Rows, true
	}
	if err := d.save(); err != nil {
		return 0, d.stop(err)
	}
	d.state.Returned = false
	return d.conclude()
}

// conclude follows a save of all the rows.
func (d *bucketDrain) conclude() (uint64, error) {
	record := &d.folder.record
	d.folder.setHeld(d.state.ID, nil)
	if record.setDrain(d.state.ID, nil); d.state.Tuples > 0 {
		if record.Last == nil {
			record.Last = map[uint64]*drainState{}
		}
		record.Last[d.state.Space] = new(d.state)
	}
	if err := d.folder.write(d.ctx); err != nil {
		return 0, d.stop(err)
	}
	return d.state.Tuples, d.withLeftovers(nil)
}

// stop looks who has the record, since the cluster refuses the takes that another run has acknowledged.
func (d *bucketDrain) stop(cause error) error {
	now := &bucketFolder{Folder: d.folder.Folder}
	looking, cancel := pace.Outlive(storage.WithPatience(d.ctx, lastLookWait), lastLookWait)
	defer cancel()
	if errors.Is(cause, storage.ErrOvertaken) || d.hasSaved && now.read(looking) == nil && cmp.Or(now.record.Run, d.folder.run) != d.folder.run {
		return Flawed{fmt.Errorf("another drain has taken %s over, and goes on from where this one was; nothing is lost", d.path)}
	}
	if !d.hasSaved && !d.resumed {
		return cause
	}
	return Unfinished{cause}
}

const lastLookWait = 2 * time.Second
