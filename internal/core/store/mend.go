package store

import (
	"cmp"
	"errors"
	"slices"
)

// A checkpoint with unreadable blocks can be made whole from another replica's, whichever is the later, and though that
// is damaged elsewhere. A tuple has one number everywhere, never changes, and once removed never returns. So among the
// numbers that both have given out, the earlier checkpoint's live tuples include all of the later one's. If the other has just as
// many in a bag's holes as the bag's record says are missing, they are therefore the same tuples.
// That needs all the holes of a bag to be filled from one checkpoint. models/mend.pml checks this.

var errOtherTuples = errors.New("store: the other replica's checkpoint has other tuples in the damaged blocks")

// Mender copies a Remnant's checkpoint into an Importer. It is used off the loop, by one goroutine at a time.
// It leaves out digests, and applies masks, so damage to those does no harm either.
type Mender struct {
	from *Exporter
	to   *Importer
	// kinds are still to be copied, and resume is where to go on in the first.
	kinds  []kind
	resume []byte
	// bags are those whose blocks are still to be copied.
	bags []mendedBag
	// bulk has the spaces whose bulk records are.
	bulk []mendedBulk
}

type mendedBag struct {
	key    BagKey
	name   bagName
	source blockSource
	// The numbers in [next, end) are still to be copied. lacking of them are live.
	next, end, lacking uint64
	// holeEnd is above next while tuples are wanted. afterHole is the block that follows those, or nil.
	holeEnd   uint64
	afterHole *block
}

// NewMender returns one that has done nothing yet.
func NewMender(from *Exporter, to *Importer) *Mender {
	return &Mender{from: from, to: to, kinds: []kind{kindShard, kindBag, kindRecord, kindBlock, kindBulk}}
}

// Done reports whether the Importer is ready for Install.
func (m *Mender) Done() bool { return m.to.whole }

// Want is nil, or else the next Step needs the answer of Supply to it.
func (m *Mender) Want() []byte {
	if len(m.bags) == 0 && len(m.bulk) > 0 {
		return m.bulk[0].want()
	}
	if len(m.bags) == 0 || m.bags[0].holeEnd <= m.bags[0].next {
		return nil
	}
	b := &m.bags[0]
	return appendSized(appendVarints(nil, b.next, b.holeEnd), []byte(b.key))
}

// Step copies about maxBytes. All supplies must come from one checkpoint. After an error, abort the Importer.
func (m *Mender) Step(supply []byte, maxBytes int) (err error) {
	switch im := m.to; {
	case m.Want() != nil && len(m.bags) > 0:
		err = m.fill(&m.bags[0], supply)
	case m.Want() != nil:
		err = m.fillBulk(&m.bulk[0], supply)
	case len(m.kinds) == 0:
		im.end()
	case m.kinds[0] == kindShard:
		m.kinds, err = m.kinds[1:], cmp.Or(im.begin(m.from.record), m.listBulk())
	case m.kinds[0] == kindBulk && len(m.bulk) > 0:
		err = m.copyBulk(&m.bulk[0], im.unchecked+maxBytes)
	case m.kinds[0] == kindBulk:
		m.kinds = m.kinds[1:]
	case m.kinds[0] != kindBlock:
		err = m.copyPairs(maxBytes)
	case len(m.bags) == 0:
		m.kinds = m.kinds[1:]
	default:
		for limit := im.unchecked + maxBytes; err == nil && im.unchecked < limit && len(m.bags) > 0 && m.Want() == nil; {
			err = m.copyBlocks(&m.bags[0], limit)
		}
	}
	return cmp.Or(err, m.to.tables.err)
}

func (m *Mender) copyPairs(maxBytes int) (failure error) {
	k, prefix := m.kinds[0], m.from.home.key(m.kinds[0])
	lower := append(slices.Clip(prefix), m.resume...)
	m.resume = nil
	err := m.from.view.scan(lower, prefixEnd(prefix), func(key, value []byte) bool {
		if key = key[homeBytes:]; maxBytes <= 0 {
			m.resume = slices.Clone(key)
			return false
		}
		m.to.put(k, key, value)
		maxBytes, m.to.unchecked = maxBytes-len(key)-len(value), m.to.unchecked+len(key)+len(value)
		if k == kindBag {
			failure = m.noteBag(BagKey(key), value)
		}
		return failure == nil
	})
	if m.resume == nil {
		m.kinds = m.kinds[1:]
		slices.SortFunc(m.bags, func(a, b mendedBag) int { return slices.Compare(a.name[:], b.name[:]) })
	}
	return cmp.Or(err, failure)
}

func (m *Mender) noteBag(k BagKey, value []byte) error {
	b, err := decodeBag(value)
	if err != nil {
		return err
	}
	lacking := b.live
	if last := b.openBlock(); last != nil {
		lacking -= uint64(last.live)
	}
	if lacking > 0 {
		m.bags = append(m.bags, mendedBag{
			key: k, name: bagName{k.Space(), b.id}, source: b.sourceIn(m.from.home, k.Space()), next: b.head, end: b.storedEnd, lacking: lacking,
		})
	}
	return nil
}

// read uses a new view each time, since one that has met damage stays failed.
func (m *Mender) read(b *mendedBag, from uint64, visit func(*block) bool) error {
	if from >= b.end {
		return nil
	}
	v := m.from.view.disk.newView()
	defer v.close()
	return b.source.read(v, from, b.end, visit)
}

func (m *Mender) add(b *mendedBag, p *packed) {
	if b.next = p.end; p.slots() == 0 {
		return
	}
	im := m.to
	im.advance(kindBlock)
	b.lacking, im.unchecked = b.lacking-uint64(p.slots()), im.unchecked+len(p.data)
	im.tables.add(edit{key: im.home.key(kindBlock, b.name[0], b.name[1], p.end), block: p})
}

// copyBlocks goes on until the bag's end, a hole, or a limit on the Importer's unchecked bytes.
func (m *Mender) copyBlocks(b *mendedBag, limit int) error {
	if b.afterHole != nil {
		m.add(b, b.afterHole.liveWithin(b.next, b.end))
		b.afterHole = nil
	}
	more := true
	err := m.read(b, b.next, func(blk *block) bool {
		m.add(b, blk.liveWithin(b.next, b.end))
		more = m.to.unchecked < limit
		return more
	})
	switch {
	case err != nil && unlessDamage(err) == nil:
		return m.measureHole(b)
	case err != nil || !more:
		return err
	case b.lacking != 0:
		return errOtherTuples
	}
	m.bags = m.bags[1:]
	return nil
}

// measureHole finds where the bag can be read again. Pebble spends long on each
// failed read, so this leaps past the hole, and then goes back one block at a time.
func (m *Mender) measureHole(b *mendedBag) (failure error) {
	isReadable := func(from uint64) bool {
		err := m.read(b, from, func(blk *block) bool {
			b.holeEnd, b.afterHole = blk.first, blk
			return false
		})
		failure = cmp.Or(failure, unlessDamage(err))
		return err == nil
	}
	const growth = 16
	b.holeEnd = b.end
	bad, good := b.next, min(b.next+growth, b.end)
	for !isReadable(good) {
		bad, good = good, min(b.next+growth*(good-b.next), b.end)
	}
	for step := uint64(1); ; step *= 2 {
		if b.holeEnd <= good {
			good, step = b.holeEnd, 1
		}
		if good <= bad+step || !isReadable(good-step) {
			return failure
		}
		good -= step
	}
}

func (m *Mender) fill(b *mendedBag, supply []byte) error {
	d := decoder{rest: supply}
	end := d.number()
	if d.bad || end <= b.next || end > b.holeEnd {
		return errBadChunk
	}
	for len(d.rest) > 0 {
		p, err := decodePacked(d.number(), d.bytes(), nil)
		if d.bad || err != nil || p.first < b.next || p.end > end {
			return errBadChunk
		}
		m.add(b, &p)
	}
	b.next = end
	return nil
}
