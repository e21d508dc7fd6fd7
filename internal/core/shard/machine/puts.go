package machine

import (
	"bytes"
	"encoding/binary"
	"iter"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A large value has a record on one shard, its home, and pieces on that shard and the next ones (pieces.go).
// Only the home's log decides what becomes of it:
//
//	open ──▶ sealed ──▶ stored
//	  └─────────┴─────────┴──▶ doomed ──▶ forgotten
//
// A client seals a put once all its pieces are acknowledged. Without a claim, that stores it. A job's value has its
// claim's shard for its home, so the very entry that ends the claim stores or dooms it. The home remembers a doomed
// value until its leader has had the pieces dropped. models/values.pml checks this.

// serialsPerMilli spaces serials by the cluster's clock, so that a shard which has lost its latest writes repeats none.
const serialsPerMilli = 1 << 16

// puts are the values of this home that are not stored.
type puts struct {
	lastSerial uint64
	all        map[uint64]*putRecord
	open       map[uint64]struct{}
	ofClaims   map[uint64][]uint64
	doomed     []uint64
}

func (p *putRecord) isSealed() bool { return len(p.Value.Hash) > 0 }

func (m *Machine) loadPuts() {
	last, _ := m.store.Get(base.NoSpace, lastSerialKey)
	m.puts = puts{all: map[uint64]*putRecord{}, open: map[uint64]struct{}{}, ofClaims: map[uint64][]uint64{}}
	m.puts.lastSerial, _ = binary.Uvarint(last)
	m.store.Records(base.NoSpace, putPrefix, func(_ string, value []byte) {
		p := new(putRecord)
		base.Decode(value, p)
		m.puts.add(p)
	})
}

func (ps *puts) add(p *putRecord) {
	serial := p.Value.Serial
	if ps.all[serial] = p; p.IsDoomed {
		ps.doomed = append(ps.doomed, serial)
		return
	}
	if !p.isSealed() {
		ps.open[serial] = struct{}{}
	}
	if p.Claim != nil {
		ps.ofClaims[*p.Claim] = append(ps.ofClaims[*p.Claim], serial)
	}
}

func (m *Machine) keepPut(p *putRecord) {
	m.puts.add(p)
	m.store.Put(base.NoSpace, base.NumberedKey(putPrefix, p.Value.Serial), m.Encode(p))
}

// removePut leaves the list of doomed values to its caller.
func (m *Machine) removePut(p *putRecord) {
	ps, serial := &m.puts, p.Value.Serial
	delete(ps.all, serial)
	delete(ps.open, serial)
	m.store.Delete(base.NoSpace, base.NumberedKey(putPrefix, serial))
	if p.Claim == nil {
		return
	}
	if rest := slices.DeleteFunc(ps.ofClaims[*p.Claim], func(other uint64) bool { return other == serial }); len(rest) > 0 {
		ps.ofClaims[*p.Claim] = rest
	} else {
		delete(ps.ofClaims, *p.Claim)
	}
}

func (m *Machine) beginPut(c *command.BeginPut, _ *command.Pick) command.Outcome {
	ps := &m.puts
	switch {
	case c.Claim != nil && m.ClaimIn(command.OwnSpace(c.Space), *c.Claim) == nil:
		return command.ClaimLost()
	case c.Claim != nil && len(ps.ofClaims[*c.Claim]) >= limits.JobValues:
		return command.Refuse(errcode.New(errcode.TooLarge, "one job may put at most %d values", limits.JobValues))
	case len(ps.all)-m.ownPuts(c.Claim) >= limits.ShardPuts:
		return command.Refuse(errcode.New(errcode.Overloaded, "shard %d has %d values that are being put or deleted, which is its limit", m.shard, limits.ShardPuts))
	}
	isHeadless := m.Version() >= wire.Version7 && len(c.Data) == 0 && command.IsStateSpace(c.Space)
	if m.nextSerial(); (command.ValueID{Serial: ps.lastSerial}).IsHeadless() != isHeadless {
		m.nextSerial()
	}
	p := &putRecord{Space: c.Space, Value: wire.Value{Shard: m.shard, Serial: ps.lastSerial}, Spread: 1}
	if c.Claim != nil {
		p.Claim = new(*c.Claim)
	}
	if len(c.Data) == limits.PieceBytes || isHeadless {
		p.Spread = limits.ValueShards
	}
	m.keepPut(p)
	m.storePiece(c.Space, command.IDOf(&p.Value), 0, c.Data)
	return command.Outcome{Status: command.Done, Count: ps.lastSerial}
}

// ownPuts do not count against a job at the shard's limit. So the job that was admitted last can always go on, and its finish makes room.
func (m *Machine) ownPuts(claim *uint64) int {
	if claim == nil || m.Version() < wire.Version5 {
		return 0
	}
	return len(m.puts.ofClaims[*claim])
}

func (m *Machine) nextSerial() {
	ps := &m.puts
	least := m.Stamp * serialsPerMilli
	if m.Version() >= wire.Version7 {
		least |= command.ScatteredSerial
	}
	ps.lastSerial = max(ps.lastSerial+1, least)
	m.store.Put(base.NoSpace, lastSerialKey, binary.AppendUvarint(nil, ps.lastSerial))
}

func (m *Machine) sealPut(c *command.SealPut, _ *command.Pick) command.Outcome {
	if !m.IsOpenPut(c.Space, c.Value.Serial) {
		return putEnded(c.ForJob)
	}
	p := m.puts.all[c.Value.Serial]
	m.removePut(p)
	p.Value.Size, p.Value.Hash = c.Value.Size, bytes.Clone(c.Value.Hash)
	p.Spread = spreadOf(&p.Value)
	if p.Claim != nil {
		m.keepPut(p)
	} else {
		m.storeValue(p)
	}
	return command.Outcome{Status: command.Done}
}

func spreadOf(v *wire.Value) uint32 {
	return uint32(min(command.IDOf(v).Pieces(v.Size), limits.ValueShards))
}

func putEnded(forJob bool) command.Outcome {
	if forJob {
		return command.Refuse(errcode.New(errcode.NoValue, "the put was given up, because its job's claim has ended, the cluster was recovered, or its client was silent for %v", limits.PutIdle))
	}
	return command.Refuse(errcode.New(errcode.NoValue, "the put was given up, because the cluster was recovered or its client was silent for %v", limits.PutIdle))
}

func (m *Machine) storeValue(p *putRecord) {
	p.Value.Stamp = m.Stamp
	m.store.Put(p.Space, ValueKey(p.Value.Serial), m.Encode(&p.Value))
}

// doom takes a put that has been removed, or one made from a stored value.
func (m *Machine) doom(p *putRecord) {
	m.deletePieces(p.Space, command.IDOf(&p.Value))
	if p.Spread > 1 {
		p.IsDoomed, p.Claim = true, nil
		m.keepPut(p)
	}
}

// endPutsOf stores or dooms the values of a claim that ends.
func (m *Machine) endPutsOf(claim uint64, isFinished bool) (ended bool) {
	if len(m.puts.ofClaims) == 0 {
		return false
	}
	serials := m.puts.ofClaims[claim]
	delete(m.puts.ofClaims, claim)
	for _, serial := range serials {
		p := m.puts.all[serial]
		if m.removePut(p); isFinished && p.isSealed() && !command.IsStateSpace(p.Space) {
			m.storeValue(p)
		} else {
			m.doom(p)
		}
	}
	return len(serials) > 0
}

func (m *Machine) isSameValue(sealed, named *wire.Value) bool {
	return bytes.Equal(sealed.Hash, named.Hash) && (sealed.Size == named.Size || m.Version() < wire.Version5)
}

// deleteValue wants a sealed value's hash and size, so that a damaged reference, or one from another history, deletes nothing.
func (m *Machine) deleteValue(c *command.DeleteValue, _ *command.Pick) command.Outcome {
	if c.Value == nil {
		outcome := command.Outcome{Status: command.Done}
		for claim := range m.ClaimsFrom(c.FirstClaim, uint64(c.Claims)) {
			if claim.Bag().Space() == c.Space && m.endPutsOf(claim.Secret(), false) {
				outcome.Changed = true
			}
		}
		return outcome
	}
	p := m.liveValue(c.Space, c.Value.Serial)
	if p == nil || p.isSealed() && !m.isSameValue(&p.Value, c.Value) {
		return command.Outcome{Status: command.Done}
	}
	m.deleteLive(p)
	return command.Outcome{Status: command.Done, Changed: true}
}

// liveValue returns a value that is open, sealed or stored, or else nil.
func (m *Machine) liveValue(space, serial uint64) *putRecord {
	if record, isStored := m.store.Get(space, ValueKey(serial)); isStored {
		p := &putRecord{Space: space}
		base.Decode(record, &p.Value)
		p.Spread = spreadOf(&p.Value)
		return p
	}
	if p := m.puts.all[serial]; p != nil && !p.IsDoomed && p.Space == space {
		return p
	}
	return nil
}

func (m *Machine) deleteLive(p *putRecord) {
	if m.puts.all[p.Value.Serial] != nil {
		m.removePut(p)
	} else {
		m.store.Delete(p.Space, ValueKey(p.Value.Serial))
	}
	m.doom(p)
}

func (m *Machine) endPuts(c *command.EndPuts) {
	ps := &m.puts
	for _, serial := range c.Idle {
		if _, isOpen := ps.open[serial]; isOpen {
			p := ps.all[serial]
			m.removePut(p)
			m.doom(p)
		}
	}
	for _, serial := range c.Dropped {
		if p := ps.all[serial]; p != nil && p.IsDoomed {
			m.removePut(p)
		}
	}
	ps.trimDoomed()
}

// trimDoomed takes the forgotten values off the front of the list.
func (ps *puts) trimDoomed() {
	for len(ps.doomed) > 0 && ps.all[ps.doomed[0]] == nil {
		ps.doomed = ps.doomed[1:]
	}
}

func (m *Machine) dropPuts(space uint64) {
	for _, p := range m.puts.all {
		if p.Space == space {
			m.removePut(p)
		}
	}
	m.puts.trimDoomed()
	m.setValueBytes(space, 0)
}

// IsOpenPut reports whether a put of this space has begun, and is neither sealed nor given up.
func (m *Machine) IsOpenPut(space, serial uint64) bool {
	_, isOpen := m.puts.open[serial]
	return isOpen && m.puts.all[serial].Space == space
}

// OpenPuts yields their serials, in no fixed order.
func (m *Machine) OpenPuts() iter.Seq[uint64] { return maps.Keys(m.puts.open) }

// DoomedValues yields, oldest first, the command that drops each one's pieces, and how many shards must have it.
func (m *Machine) DoomedValues(yield func(drop command.DropPieces, spread uint32) bool) {
	ps := &m.puts
	if len(ps.doomed) == 0 {
		return
	}
	floor := ps.lastSerial + 1
	for serial := range ps.open {
		floor = min(floor, serial)
	}
	for _, serial := range ps.doomed {
		if p := ps.all[serial]; p != nil && !yield(command.DropPieces{Space: p.Space, ID: command.IDOf(&p.Value), Floor: floor, WasOpen: !p.isSealed()}, p.Spread) {
			return
		}
	}
}

// ValueKey is the key of a stored value's record, which is a [wire.Value].
func ValueKey(serial uint64) string { return base.NumberedKey(valuePrefix, serial) }

// StoredValues returns the records of up to `most` values from a serial on, end to end.
func (m *Machine) StoredValues(space, from uint64, most int) (records []byte) {
	m.store.RecordsFrom(space, valuePrefix, ValueKey(from), func(_ string, record []byte) bool {
		records, most = append(records, record...), most-1
		return most > 0
	})
	return records
}

// ClaimOfOpenPut returns nil unless the put is open, and a job's.
func (m *Machine) ClaimOfOpenPut(space, serial uint64) *Claim {
	if !m.IsOpenPut(space, serial) || m.puts.all[serial].Claim == nil {
		return nil
	}
	return m.claims.get(*m.puts.all[serial].Claim)
}

// ClaimsWithValues returns those that have an open or a sealed one.
func (m *Machine) ClaimsWithValues() (claims []*Claim) {
	for _, secret := range slices.Sorted(maps.Keys(m.puts.ofClaims)) {
		if claim := m.claims.get(secret); claim != nil {
			claims = append(claims, claim)
		}
	}
	return claims
}

// ValuesOf yields those values. An open one has no size yet.
func (m *Machine) ValuesOf(claim *Claim) iter.Seq[*wire.Value] {
	return func(yield func(*wire.Value) bool) {
		for _, serial := range m.puts.ofClaims[claim.Secret()] {
			if !yield(&m.puts.all[serial].Value) {
				return
			}
		}
	}
}

func (m *Machine) giveBack(c *command.GiveBack) {
	for _, secret := range c.Claims {
		if claim := m.claims.get(secret); claim != nil {
			m.takenBack.add(secret)
			m.handBackAhead(claim, claim.Note(), 0)
		}
	}
}
