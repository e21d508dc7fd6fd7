package bills

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/bill"
	"github.com/shardline/shardline/internal/protocol/wire"
)

const (
	// Open time lapses at multiples of lapseMillis, so that a bill has few such times.
	lapseMillis = 5000
	// An account may be deleted once its loop has been silent for keptMillis.
	keptMillis = 24 * 3_600_000
	// Each new account has sweptEach others looked at, so that they cannot pile up.
	sweptEach = 2
)

// Post puts accounts in the place of their earlier ones.
func (st *State) Post(c *command.PostAccounts) {
	if st.Dropped(c.Space) {
		return
	}
	sum, _ := st.sumOf(c.Space)
	sum.IsPartial = sum.IsPartial || c.IsPartial
	lapsesAt, added := ((st.Stamp+c.PatienceMillis)/lapseMillis+1)*lapseMillis, 0
	for i := range c.Accounts {
		next := accountRecord{Posted: c.Accounts[i], HeardAt: st.Stamp, LapsesAt: lapsesAt}
		key := base.NumberedKey(accountPrefix, next.Posted.ID)
		var last accountRecord
		if value, isKnown := st.Store.Get(c.Space, key); isKnown {
			if base.Decode(value, &last); !next.Posted.Follows(&last.Posted) {
				continue
			}
			sum.addInProgress(last.LapsesAt, -last.Posted.Times[bill.Open])
		} else if added++; next.Posted.Since != 0 && next.Posted.Since <= sum.Forgotten {
			last.Posted = next.Posted // The sum may have its earlier time, so it counts only from now on.
		}
		sum.Times.Add(&last.Posted.Times, -1)
		sum.Times.Add(&next.Posted.Times, 1)
		sum.addInProgress(lapsesAt, next.Posted.Times[bill.Open])
		st.Store.Put(c.Space, key, wire.Append(nil, &next))
	}
	sum.Lapses = slices.DeleteFunc(sum.Lapses, func(l lapse) bool { return l.At <= st.Stamp || l.Millis <= 0 })
	st.sweep(c.Space, &sum, sweptEach*added)
	st.Store.Put(c.Space, sumKey, wire.Append(nil, &sum))
}

func (s *sumRecord) addInProgress(lapsesAt uint64, millis int64) {
	if i := slices.IndexFunc(s.Lapses, func(l lapse) bool { return l.At == lapsesAt }); i >= 0 {
		s.Lapses[i].Millis += millis
	} else if millis > 0 {
		s.Lapses = append(s.Lapses, lapse{lapsesAt, millis})
	}
}

// sweep looks at some further accounts, and deletes the old ones. Their time stays in the sum.
func (st *State) sweep(space uint64, sum *sumRecord, count int) {
	if count == 0 {
		return
	}
	from := cmp.Or(sum.Swept, accountPrefix)
	sum.Swept = ""
	var old []string
	st.Store.FirstRecords(space, accountPrefix, from, count+1, func(key string, value []byte) {
		if count--; count < 0 {
			sum.Swept = key
			return
		}
		var record accountRecord
		if base.Decode(value, &record); record.HeardAt+keptMillis < st.Stamp {
			old, sum.Forgotten = append(old, key), max(sum.Forgotten, record.HeardAt)
		}
	})
	for _, key := range old {
		st.Store.Delete(space, key)
	}
}

func (st *State) sumOf(space uint64) (sum sumRecord, exists bool) {
	value, exists := st.Store.Get(space, sumKey)
	if exists {
		base.Decode(value, &sum)
	}
	return sum, exists
}

// Of returns a space's bill at a reading of the cluster's clock, if this shard has one.
func (st *State) Of(space, now uint64) (_ admin.Bill, exists bool) {
	sum, exists := st.sumOf(space)
	t, inProgress := sum.Times, int64(0)
	for _, l := range sum.Lapses {
		if l.At > now {
			inProgress += l.Millis
		}
	}
	t[bill.Machines], t[bill.Open] = t[bill.Machines]+max(t[bill.Open]-inProgress, 0), min(t[bill.Open], inProgress)
	for part := range t {
		t[part] = max(t[part], 0)
	}
	return admin.Bill{Space: space, Times: t, Partial: sum.IsPartial}, exists
}

// All returns the bills that this shard has, in the order of their spaces.
func (st *State) All(now uint64) (bills []admin.Bill) {
	for _, space := range st.Store.SpacesWithRecords() {
		if found, exists := st.Of(space, now); exists {
			bills = append(bills, found)
		}
	}
	return bills
}
