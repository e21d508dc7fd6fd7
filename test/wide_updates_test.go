package test

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
)

var anyRow = sl.Pattern{"row", sl.Int, sl.Int, sl.String}

func row(key int) sl.Pattern { return sl.Pattern{"row", key, sl.Int, sl.String} }

// spreadRows makes the bag of rows wide, and writes those from `from` up to `to`. A large named out may go to any shard.
func (s *space) spreadRows(from, to int) {
	s.t.Helper()
	info, err := s.SetBag(s.ctx, anyRow, sl.BagSettings{Width: sl.Wide})
	require.NoError(s.t, err)
	require.Greater(s.t, len(info.Shards), 1)
	for key := from; key < to; key++ {
		require.NoError(s.t, s.Out(s.ctx, sl.Tuple{"row", key, 0, strings.Repeat("x", 5000)}, sl.WithID(fmt.Sprint("row-", key))))
	}
}

// requireRowsOnParts takes a batch, which comes from one shard, and checks that rows are left.
func (s *space) requireRowsOnParts() {
	s.t.Helper()
	first, err := s.InpMany(s.ctx, anyRow, 1000)
	require.NoError(s.t, err)
	counts, err := s.Count(s.ctx, anyRow)
	require.NoError(s.t, err)
	require.True(s.t, len(first) > 0 && counts.Waiting > 0, "one shard had all the rows")
}

func TestABagsWidthIsItsOwnersChoice(t *testing.T) {
	s := newSpace(t, map[string]int{"keyed": 1})
	narrow, err := s.Bag(s.ctx, anyRow)
	require.NoError(t, err)
	require.Equal(t, sl.Auto, narrow.Width)
	require.Len(t, narrow.Shards, 1)

	wide, err := s.SetBag(s.ctx, anyRow, sl.BagSettings{Width: sl.Wide})
	require.NoError(t, err)
	require.Equal(t, sl.BagSettings{Width: sl.Wide}, wide.BagSettings)
	require.Len(t, wide.Shards, 8)
	require.Equal(t, narrow.Shards[0], wide.Shards[0])

	ordered, err := s.SetBag(s.ctx, anyRow, sl.BagSettings{Width: sl.Ordered})
	require.NoError(t, err)
	require.ElementsMatch(t, ordered.Shards[1:], ordered.Draining)

	require.NoError(t, s.EmptySpace(s.ctx, s.name))
	emptied, err := s.Bag(s.ctx, anyRow)
	require.NoError(t, err)
	require.Equal(t, sl.Ordered, emptied.Width)

	for _, p := range []sl.Pattern{row(1), {"row", sl.Any}, {sl.String, sl.Int}, {"keyed", sl.Int}} {
		_, err = s.SetBag(s.ctx, p, sl.BagSettings{Width: sl.Wide})
		require.ErrorIs(t, err, sl.ErrInvalid)
		_, err = s.Bag(s.ctx, p)
		require.ErrorIs(t, err, sl.ErrInvalid)
	}
	_, err = s.SetBag(s.ctx, anyRow, sl.BagSettings{})
	require.ErrorIs(t, err, sl.ErrInvalid)
}

func TestClientsAndFinishesUpdateAWideBag(t *testing.T) {
	const written, keys, workers = 24, 32, 4
	s := newSpace(t, nil)
	s.spreadRows(0, written)
	var group sync.WaitGroup
	for range workers {
		worker := s.another()
		group.Go(func() {
			for key := range keys {
				add := sl.Add(row(key), 2, 1).OrCreate(sl.Tuple{"row", key, 0, ""})
				_, _, err := worker.Update(s.ctx, add)
				assert.NoError(t, err)
				assert.NoError(t, worker.Out(s.ctx, sl.Tuple{fmt.Sprint("job", key)}))
				claim, err := worker.Claim(s.ctx, sl.Pattern{fmt.Sprint("job", key)})
				if assert.NoError(t, err) {
					assert.NoError(t, claim.Finish(s.ctx, sl.Effects{Updates: []sl.Update{add}}))
				}
			}
		})
	}
	group.Wait()
	require.Len(t, s.scan(anyRow), keys)
	require.Len(t, s.scan(sl.Pattern{"row", sl.Int, 2 * workers, sl.String}), keys)
	s.requireRowsOnParts()
}

func TestABlockedUpdateIsWokenFromAnyShardOfAWideBag(t *testing.T) {
	const keys = 16
	s := newSpace(t, nil)
	var group sync.WaitGroup
	block := func(from, to int) {
		for key := from; key < to; key++ {
			group.Go(func() {
				_, changed, err := s.Update(s.ctx, sl.Add(row(key), 2, 1))
				assert.True(t, err == nil && changed, err)
			})
		}
		_, _, err := s.Update(s.briefly(), sl.Add(row(from), 2, 100))
		require.ErrorIs(t, err, sl.ErrTimeout)
	}
	block(0, keys/2)
	s.spreadRows(0, 0)
	block(keys/2, keys)
	s.spreadRows(0, keys)
	group.Wait()
	require.Len(t, s.scan(sl.Pattern{"row", sl.Int, 1, sl.String}), keys)
	s.requireRowsOnParts()
}

func TestAWideBagMoves(t *testing.T) {
	const rows = 32
	s := newSpace(t, nil)
	wide, narrow := newSpaceAt(t, s.addrs, nil), newSpaceAt(t, s.addrs, nil)
	wide.spreadRows(0, 0)
	s.spreadRows(0, rows)
	move := func(from *space, option sl.Option) {
		moved, err := from.Move(s.ctx, anyRow, option)
		require.NoError(t, err)
		require.Equal(t, rows, moved)
	}
	move(s, sl.WithPriority(3))
	move(s, sl.ToSpace(wide.name))
	s.requireCounts(anyRow, sl.Counts{})
	move(wide, sl.ToSpace(narrow.name))
	narrow.requireCounts(anyRow, sl.Counts{Waiting: rows})
	move(narrow, sl.ToSpace(s.name))
	s.requireCounts(anyRow, sl.Counts{Waiting: rows})

	wide.spreadRows(0, rows)
	_, err := s.Cancel(s.ctx, anyRow)
	require.NoError(t, err)
	move(wide, sl.ToSpace(s.name))
	s.requireRowsOnParts()
}
