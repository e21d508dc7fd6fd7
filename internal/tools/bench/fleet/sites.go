package fleet

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/sys/pace"
)

// With [Config.Meet], each site runs on a computer of its own, and works out its machines from its own flags. Each of
// its processes has a connection to the owner. That carries a greeting and the process's news one way, and the
// other way only the time to the start. The owner then ends its side to stop the machines.

// greeting says which process is calling, and lets the owner check that both have planned the same.
type greeting struct {
	Process int
	Plan    uint64
}

func (p *process) digest() uint64 {
	return xxhash.Sum64String(fmt.Sprint(p.Work, p.Access.Space, p.Grace, p.Lives, p.Links))
}

// RunSite runs one site's machines for the [Run] that listens at c.Meet.
func RunSite(ctx context.Context, c Config, site int) error {
	c.Cluster.Dir = os.TempDir() // a site starts no cluster
	if err := c.complete(); err != nil {
		return err
	}
	if c.Meet == "" || site < 0 || site >= len(c.Sites) {
		return invalid("--run-site needs --meet, and a site's number from 0 to %d", len(c.Sites)-1)
	}
	lives, _ := c.plan()
	group, ctx := errgroup.WithContext(ctx)
	for number, p := range c.divide(lives, c.Outside) {
		if p.Lives[0].Site == site {
			group.Go(func() error { return c.visit(ctx, number, p) })
		}
	}
	return group.Wait()
}

// visit runs one process for a distant owner, which may not be listening yet.
func (c *Config) visit(ctx context.Context, number int, p *process) error {
	dialing, cancel := context.WithTimeout(ctx, c.MaxWait)
	defer cancel()
	dial := func() (net.Conn, error) { return new(net.Dialer).DialContext(dialing, "tcp", c.Meet) }
	conn, err := dial()
	for err != nil && pace.Sleep(dialing, pollEvery) {
		conn, err = dial()
	}
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() }) // the owner notices missing news
	var lead time.Duration
	if err := cmp.Or(gob.NewEncoder(conn).Encode(greeting{number, p.digest()}), gob.NewDecoder(conn).Decode(&lead)); err != nil {
		return fmt.Errorf("the run at %s did not start: %w", c.Meet, err)
	}
	p.Start = time.Now().Add(lead)
	over, end := context.WithCancel(ctx)
	go func() {
		_, _ = io.Copy(io.Discard, conn) // an error is an end too
		end()
	}()
	return c.launch(ctx, over, p, func(news io.Reader) error {
		_, err := io.Copy(conn, news)
		return err
	})
}

// meet waits until all the sites' processes have called. Their connections last as long as ctx.
func (t *trial) meet(ctx context.Context) error {
	deadline := time.Now().Add(t.MaxWait)
	if err := t.listener.SetDeadline(deadline); err != nil {
		return err
	}
	for range t.processes {
		conn, err := t.listener.AcceptTCP()
		if err != nil {
			return fmt.Errorf("waiting for the sites: %w", err)
		}
		context.AfterFunc(ctx, func() { _ = conn.Close() }) // the run is over
		var g greeting
		if err := errors.Join(conn.SetDeadline(deadline), gob.NewDecoder(conn).Decode(&g), conn.SetDeadline(time.Time{})); err != nil {
			return fmt.Errorf("%v is no site: %w", conn.RemoteAddr(), err)
		}
		if g.Process < 0 || g.Process >= len(t.processes) || t.processes[g.Process].conn != nil || t.processes[g.Process].digest() != g.Plan {
			return invalid("the site at %v has other flags than this run, or was started twice", conn.RemoteAddr())
		}
		t.processes[g.Process].conn = conn
	}
	return nil
}

// attend starts a distant process's machines, and stops them when over ends.
func (t *trial) attend(ctx, over context.Context, p *process) error {
	context.AfterFunc(ctx, func() { _ = p.conn.Close() })       // the reader then fails
	context.AfterFunc(over, func() { _ = p.conn.CloseWrite() }) // and it meets the same error as this
	if err := gob.NewEncoder(p.conn).Encode(time.Until(t.start)); err != nil {
		return err
	}
	return t.follow(p, p.conn)
}
