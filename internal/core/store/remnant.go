package store

import (
	"errors"
)

// Remnant is a damaged store that was set aside, opened for reading. It is used off the loop.
type Remnant struct{ disk *disk }

// OpenRemnant blocks, and changes no data in dir.
func (e *Engine) OpenRemnant(dir string) (*Remnant, error) {
	if _, err := e.disk.fs.Stat(dir); err != nil {
		return nil, err
	}
	d := newDisk(e.disk.fs, dir, e.tuning, e.disk.log)
	d.options.ReadOnly, d.options.DisableConsistencyCheck, d.options.DisableTableStats = true, true, true
	d.options.CacheSize, d.options.MaxOpenFiles = 1<<20, 64 // It is read once, in order.
	if err := d.openPebble(dir); err != nil {
		return nil, err
	}
	return &Remnant{d}, nil
}

var errNotInRemnant = errors.New("store: the remnant has no such group")

// Export returns a group's checkpoint, of which some parts may not be readable.
func (r *Remnant) Export(group uint32) (*Exporter, error) {
	v := r.disk.newView()
	defer v.close()
	record, found, err := v.get(groupKey(kindShard, group))
	if !found {
		return nil, errors.Join(errNotInRemnant, err)
	}
	return newExporter(v, group, record)
}

// Close also ends the exports.
func (r *Remnant) Close() { _ = r.disk.close() } // Nothing was written to it.

// Supply answers a Mender's Want with about maxBytes of this checkpoint's tuples or bulk records. It refuses
// unless the bag has been given all the wanted numbers, which the Mender relies on.
func (x *Exporter) Supply(want []byte, maxBytes int) (supply []byte, err error) {
	d := decoder{rest: want}
	from, end, k := d.number(), d.number(), BagKey(d.bytes())
	if !d.bad && len(k) == spaceBytes {
		return x.supplyBulk(k.Space(), from, end, maxBytes)
	}
	if d.bad || len(k) < signatureStart {
		return nil, errBadChunk
	}
	value, found, err := x.view.get(x.home.bagKey(k))
	if !found {
		return nil, errors.Join(errLacksTuples, err)
	}
	b, err := decodeBag(value)
	if err != nil || b.tail < end {
		return nil, errors.Join(errLacksTuples, err)
	}
	from = max(from, b.head)
	add := func(blk *block) bool {
		if p := blk.liveWithin(from, end); p.slots() > 0 {
			supply = appendSized(appendVarints(supply, p.end), p.encode(nil))
		}
		if len(supply) >= maxBytes {
			end = min(end, blk.end)
		}
		return blk.end < end
	}
	if from < min(end, b.storedEnd) {
		err = b.sourceIn(x.home, k.Space()).read(x.view, from, b.storedEnd, add)
	}
	if last := b.openBlock(); last != nil {
		add(last)
	}
	return append(appendVarints(nil, end), supply...), err
}

// liveWithin returns the live tuples in [from, end), as a block that needs no mask.
func (b *block) liveWithin(from, end uint64) *packed {
	if from <= b.first && b.end <= end && b.removed.count() == 0 {
		return &b.packed
	}
	b.openRows()
	p := &packed{first: max(b.first, from), end: min(b.end, end)}
	for seq := p.first; seq < p.end; seq++ {
		if t := b.tupleAt(seq); t != nil {
			p.starts, p.offsets, p.data = append(p.starts, uint16(len(p.data))), append(p.offsets, uint16(seq-p.first)), append(p.data, t...)
		}
	}
	return p
}
