package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	sl "github.com/shardline/shardline"
)

// torrent: a campaign of groups at full speed, so that its bags widen by themselves. It is too large to record event by event,
// so each result has a counter for each of its readers: a watch that keeps changing its client, a collector of half of them, and a last scan.
var torrentWorkload = &Workload{name: "torrent", drive: driveTorrent, check: thawWorkload.check}

func driveTorrent(w *Work) {
	const size, most = 200, 40000
	w.create(w.space)
	at := func() *sl.Client { return w.roamer().client.Space(w.space) }
	fails := func(what string, err error) bool {
		if err != nil {
			w.violate("no-failed-request", "torrent: %s at %.2f: %v", what, now().Seconds(), err)
		}
		return err != nil
	}
	jobs, stays, leaves := sl.Pattern{"job", sl.Int, sl.Int}, sl.Pattern{"res", sl.Int, 0}, sl.Pattern{"res", sl.Int, 1}
	_, err := at().SetBag(w.ctx, sl.Pattern{"best", sl.Int}, sl.BagSettings{Keep: 5, Field: 1})
	fails("cap", err)
	var seeds, lasts, isPaused atomic.Int64
	watched, taken, started := make([]uint8, size*most), make([]uint8, size*most), make([]atomic.Bool, size*most)
	working, rest := context.WithCancel(w.ctx)
	defer rest()
	var workers, others sync.WaitGroup
	for k := range 4 {
		workers.Go(func() { // ("job", g, -1) writes the group g, whose last job is ("job", g, -2)
			fails("work", w.roamers[k].client.Space(w.space).Work(working, jobs, func(ctx context.Context, job sl.Tuple) (e sl.Effects, _ error) {
				switch g, i := job.Int(1), job.Int(2); {
				case i == -3: // it is reported where it was written
				case rand.N(3000) == 0 && sl.ClaimOf(ctx).Failures < 3:
					return e, errors.New("bad luck")
				case i == -1:
					e.Groups = []sl.Group{{Then: sl.Tuple{"job", g, -2}}}
					for i := range size {
						e.Groups[0].Members = append(e.Groups[0].Members, sl.Tuple{"job", g, i})
					}
				case i == -2:
					for i := range int64(size) {
						if !started[g*size+i].Load() {
							w.violate("last-after-results", "torrent: member %d of group %d had not started", i, g)
						}
					}
					lasts.Add(1)
					e.Updates = []sl.Update{sl.Add(sl.Pattern{"lasts", sl.Int}, 1, g+1).OrCreate(sl.Tuple{"lasts", 0})}
				default:
					started[g*size+i].Store(true)
					e.Outs = []sl.Tuple{{"res", g*size + i, i % 2}, {"best", (g*size + i) * 2654435761 % (1 << 32)}}
					e.Updates = []sl.Update{sl.Add(sl.Pattern{"sum", sl.Int}, 1, g*size+i).OrCreate(sl.Tuple{"sum", 0})}
				}
				return e, nil
			}, sl.WithSlots(64)))
		})
	}
	w.crowd(&others, 1, 5*time.Millisecond, func() {
		if g := seeds.Load(); g < lasts.Load()+300 && g < most {
			fails("out", at().Out(w.ctx, sl.Tuple{"job", g, -1}, sl.WithPriority(1)))
			seeds.Add(1)
		}
	})
	w.crowd(&others, 1, 4*time.Second, func() {
		for _, err := at().Pause(w.ctx, jobs); err != nil && w.ctx.Err() == nil; _, err = at().Pause(w.ctx, jobs) {
		}
		marker := sl.Tuple{"job", -isPaused.Add(1), -3}
		fails("out", at().Out(w.ctx, marker, sl.WithPriority(9)))
		time.Sleep(500 * time.Millisecond)
		if _, found, err := at().Inp(w.ctx, sl.Pattern(marker)); !fails("inp", err) && !found {
			w.violate("none-claimed-in-pause", "torrent: %v at %.2f", marker, now().Seconds())
		}
		for _, err := at().Unpause(w.ctx, jobs); err != nil && w.ctx.Err() == nil; _, err = at().Unpause(w.ctx, jobs) {
		}
	})
	w.crowd(&others, 1, time.Second, func() {
		lo := rand.N(seeds.Load()*size + 1)
		_, err := at().Move(w.ctx, sl.Pattern{"res", sl.Where(sl.Int).Ge(lo).Lt(lo + 3000), sl.Int}, sl.WithPriority(rand.N(3)))
		fails("move", err)
	})
	count := func(into []uint8, batch *sl.Batch) int64 {
		for row := range batch.Rows() {
			into[row.Int(1)]++
		}
		return int64(batch.Len())
	}
	w.crowd(&others, 1, 100*time.Millisecond, func() {
		ctx, stop := context.WithTimeout(w.ctx, rand.N(60*time.Millisecond))
		defer stop()
		if batch, err := at().InBatch(ctx, leaves, 5000); err == nil {
			count(taken, batch)
		}
	})
	var seen atomic.Int64
	workers.Go(func() {
		for cursor := ""; working.Err() == nil; time.Sleep(20 * time.Millisecond) {
			watch := at().Watch(stays, cursor)
			for range 1 + rand.N(5) {
				if batch, err := watch.NextBatch(working); working.Err() == nil && !fails("watch", err) {
					seen.Add(count(watched, batch))
				}
			}
			cursor = watch.Cursor()
		}
	})
	others.Wait()
	for _, bag := range []sl.Pattern{jobs, {"res", sl.Int, sl.Int}, {"best", sl.Int}} {
		info, _ := at().Bag(w.ctx, bag)
		say("torrent: %v has %d shards", bag[0], len(info.Shards))
	}
	fails("wait", at().Wait(w.ctx, jobs))
	n, best := seeds.Load()*size, int64(0)
	for batch, err := range at().ScanBatches(w.ctx, sl.Pattern{"res", sl.Int, sl.Int}) {
		if !fails("scan", err) {
			count(taken, batch)
		}
	}
	poll(30*time.Second, func() bool { return seen.Load() >= n/2 })
	rest()
	workers.Wait()
	for i := range n {
		if best = max(best, i*2654435761%(1<<32)); taken[i] != 1 || watched[i] != uint8(1-i%2) {
			w.violate("counts-once", "torrent: result %d was stored %d times and watched %d times", i, taken[i], watched[i])
		}
	}
	got := fmt.Sprint(w.log(w.brisk(Req{Op: "scan", Space: w.space, Pat: tup("sum", anyInt)})).A.Tuples, w.brisk(Req{Op: "scan", Space: w.space, Pat: tup("lasts", anyInt)}).A.Tuples,
		w.brisk(Req{Op: "top", Space: w.space, Pat: tup("best", anyInt), Field: 1, Max: 1}).A.Tuples)
	if want := fmt.Sprintf("[[sum %d]] [[lasts %d]] [[best %d]]", n*(n-1)/2, n/size*(n/size+1)/2, best); got != want {
		w.violate("counts-once", "torrent: %s, want %s", got, want)
	}
	w.ops.Add(n)
	say("torrent: %d members", n)
}
