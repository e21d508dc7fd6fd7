package quota

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// A move, or an out of groups, sends tuples to other shards, which store them without a gate. So the sender's allowance
// pays for them until their receiver has booked them, and for one booking more, since only the answer to that is sure to have the receiver's.

// handovers are those of one allowance.
type handovers struct {
	// receivers are in the order of their shards.
	receivers []*receiver
	// sentBytes is all that is being handed over. confirmedBytes of it are booked by their receivers.
	sentBytes, confirmedBytes int64
}

type receiver struct {
	shard uint32
	// counted is the position of the last message that has been counted.
	counted  uint64
	underWay []batch
	// arrivedBytes are stored there. call, if it is set, asks whether they are booked.
	arrivedBytes int64
	call         *link.Call
	askedAt      time.Duration
	// askedBytes and askedCatalog are the question, which is repeated until the answer is yes. A receiver books for
	// a version of the catalog a little after it has come, so it would never catch up with one that keeps changing.
	askedBytes   int64
	askedCatalog uint64
}

type batch struct {
	position uint64
	bytes    int64
}

// NoteGroups follows an Out that has been admitted and applied. a may be nil.
func (a *Allowance) NoteGroups(out *command.Out, receipts []command.Receipt) {
	if a == nil || len(receipts) == 0 {
		return
	}
	bytes := map[uint32]int64{}
	for _, run := range out.Parcel.Runs {
		bytes[run.FanIn.Home] += int64(tuple.RowBytes(run.Tuples))
	}
	for _, receipt := range receipts {
		a.send(a.receiverOn(receipt.Shard), batch{receipt.Position, bytes[receipt.Shard]})
	}
}

// NoteMove follows a batch that has left for this space. a may be nil.
func (a *Allowance) NoteMove(receipts []command.Receipt) {
	if a == nil {
		return
	}
	for _, receipt := range receipts {
		r := a.receiverOn(receipt.Shard)
		r.counted = max(r.counted, a.leader.needs.ArrivedOn(r.shard))
		a.countSent(r.shard)
	}
	a.NoteChange()
}

// countSent counts the space's tuples in all the messages to a shard that are not counted yet.
func (a *Allowance) countSent(shard uint32) {
	r, outboxes := a.receiverOn(shard), &a.leader.Machine.Outboxes
	_, last := outboxes.Positions(shard)
	a.send(r, batch{last, outboxes.PostedBytes(shard, a.space, r.counted)})
}

func (a *Allowance) send(r *receiver, b batch) {
	if b.bytes > 0 {
		r.counted, r.underWay, a.sentBytes = max(r.counted, b.position), append(r.underWay, b), a.sentBytes+b.bytes
		a.wake()
	}
}

func (a *Allowance) receiverOn(shard uint32) *receiver {
	at, isKnown := slices.BinarySearchFunc(a.receivers, shard, func(r *receiver, shard uint32) int { return cmp.Compare(r.shard, shard) })
	if !isKnown {
		a.receivers = slices.Insert(a.receivers, at, &receiver{shard: shard})
	}
	return a.receivers[at]
}

// arrivedBytes is the part of sentBytes that the receivers may have booked too.
func (a *Allowance) arrivedBytes() int64 {
	bytes := a.confirmedBytes
	for _, r := range a.receivers {
		for len(r.underWay) > 0 && r.underWay[0].position <= a.leader.needs.ArrivedOn(r.shard) {
			r.arrivedBytes, r.underWay = r.arrivedBytes+r.underWay[0].bytes, r.underWay[1:]
		}
		bytes += r.arrivedBytes
	}
	return bytes
}

// handOver asks the receivers whether they have booked what has arrived. Until then it counts twice.
func (a *Allowance) handOver() {
	if a.sentBytes == 0 || a.arrivedBytes() == 0 {
		return
	}
	l, mayHoldUpWrites := a.leader, !a.fits(a.most(a.own()), a.limit)
	for _, r := range a.receivers {
		if r.arrivedBytes == 0 || r.call != nil || !mayHoldUpWrites && l.Now()-r.askedAt < l.scaled(bookEvery) {
			continue
		}
		if r.askedBytes == 0 || r.askedCatalog == 0 {
			r.askedBytes, r.askedCatalog = r.arrivedBytes, l.catalog
		}
		r.askedAt, r.call = l.Now(), l.Links.Call(r.shard, &command.Measure{Catalog: r.askedCatalog}, func(answer *command.Answer) {
			if r.call = nil; saysBooked(answer, a.space) {
				r.arrivedBytes, a.confirmedBytes, r.askedBytes = r.arrivedBytes-r.askedBytes, a.confirmedBytes+r.askedBytes, 0
				l.isDue = l.isDue || a.sentBytes > a.aheadBytes()
			}
		})
	}
}

func saysBooked(answer *command.Answer, space uint64) bool {
	var sizes command.Sizes
	_, err := sizes.UnmarshalMsg(answer.Body)
	return answer.Outcome.Status == command.Done && err == nil &&
		!slices.ContainsFunc(sizes, func(size command.Size) bool { return size.Space == space && size.Ahead < 0 })
}

func (a *Allowance) stopHandovers() {
	for _, r := range a.receivers {
		if r.call != nil {
			a.leader.Links.Withdraw(r.call, nil)
		}
	}
}
