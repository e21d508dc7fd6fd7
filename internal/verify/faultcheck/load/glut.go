package load

import (
	"context"
	"math/rand/v2"
	"time"
)

// glut is a time in which a campaign has plenty of jobs on every shard, as a real one
// has until its end. Otherwise its bag is nearly empty, and claims take other paths.
type glut struct {
	context.Context
	stock int
	// jobTime slows the workers to the loaders' pace, so that the stock lasts.
	jobTime time.Duration
}

func (c *campaign) raiseGluts(jobTime time.Duration) {
	const lean, plenty, jobsPerShard = 12 * time.Second, 12 * time.Second, 64
	r := c.run
	stock := min(jobsPerShard*r.shards, maxBacklog/2)
	for pause(r.loading, rand.N(lean)); r.loading.Err() == nil; pause(r.loading, lean) {
		if lacking := stock - c.backlog(); lacking > 0 && !c.load(lacking) {
			continue
		}
		lasts, end := context.WithTimeout(r.loading, plenty)
		c.glut.Store(&glut{lasts, stock, jobTime})
		c.Add("gluts of jobs", 1)
		<-lasts.Done()
		end()
	}
}

func (c *campaign) dawdleInGlut() {
	if g := c.glut.Load(); g != nil && c.backlog() < g.stock {
		pause(g, rand.N(2*g.jobTime+1))
	}
}

// oweInGlut owes an answer to a claim for as long as the stock is sure to last.
func (c *campaign) oweInGlut(worker *client, op string) (paid func()) {
	g := c.glut.Load()
	if g == nil || g.Err() != nil {
		return func() {}
	}
	pay := worker.owe(op, c.name)
	stop := context.AfterFunc(g, pay)
	return func() {
		stop()
		pay()
	}
}
