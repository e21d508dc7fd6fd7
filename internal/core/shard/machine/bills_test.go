package machine

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/bill"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func (r *savingRig) post(accounts ...command.PostedAccount) {
	r.Bills.Post(&command.PostAccounts{Space: 1, Accounts: accounts, PatienceMillis: 40_000})
}

func (r *savingRig) billed(now uint64) bill.Times {
	found, _ := r.Bills.Of(1, now)
	return found.Times
}

func TestABillIsTheSumOfTheLatestAccountsInAnyOrder(t *testing.T) {
	for seed := range uint64(5) {
		random, r := rand.New(rand.NewPCG(seed, 0)), newSavingRig(t, wire.Version6)
		var posts []command.PostedAccount
		var want bill.Times
		for id := range uint64(20) {
			account := command.PostedAccount{Account: bill.Account{ID: 1 + id}}
			for range 10 {
				if account.Revision++; random.IntN(3) > 0 {
					account.Serial, account.Revision = account.Serial+1, 0
				}
				for part := range account.Times {
					account.Times[part] = random.Int64N(1000)
				}
				posts = append(posts, account, account)
			}
			want.Add(&account.Times, 1)
		}
		random.Shuffle(len(posts), func(i, j int) { posts[i], posts[j] = posts[j], posts[i] })
		for i := range posts {
			if r.Stamp = uint64(50 * i); random.IntN(100) == 0 {
				r.reopen()
			}
			r.post(posts[i])
		}
		require.Equal(t, want, r.billed(r.Stamp))
		r.drop(1)
		r.post(posts[0])
		require.Empty(t, r.Bills.All(r.Stamp))
	}
}

func TestTheOpenTimeOfALoopThatNobodyHearsIsLostUntilItIsHeard(t *testing.T) {
	r := newSavingRig(t, wire.Version6)
	account := func(id, serial uint64, open int64) command.PostedAccount {
		return command.PostedAccount{Account: bill.Account{ID: id, Serial: serial, Times: bill.Times{bill.Open: open}}}
	}
	r.post(account(1, 1, 100), account(2, 1, 10))
	r.Stamp = 30_000
	r.post(account(2, 2, 20))
	require.Equal(t, bill.Times{bill.Open: 120}, r.billed(39_000))
	require.Equal(t, bill.Times{bill.Open: 20, bill.Machines: 100}, r.billed(50_000))
	r.Stamp = 60_000
	r.post(account(2, 3, 30))
	r.post(account(1, 2, 200))
	require.Equal(t, bill.Times{bill.Open: 230}, r.billed(60_000))
}

func TestOldAccountsGoAndAreNotCountedAgain(t *testing.T) {
	const loops, day = 100, 25 * 3_600_000
	r := newSavingRig(t, wire.Version6)
	account := func(id, serial, since uint64) command.PostedAccount {
		return command.PostedAccount{Account: bill.Account{ID: id, Serial: serial, Since: since, Times: bill.Times{bill.Finished: int64(serial)}}}
	}
	for id := range uint64(10 * loops) {
		r.Stamp = 1 + id/loops*day
		r.post(account(1+id*0x9e3779b97f4a7c15, 1, r.Stamp))
	}
	records := 0
	r.store.Records(1, "Za", func(string, []byte) { records++ })
	require.LessOrEqual(t, records, 2*loops)
	r.post(account(1, 50, 1))
	r.post(account(1, 53, 1))
	require.Equal(t, bill.Times{bill.Finished: 10*loops + 3}, r.billed(r.Stamp))
}
