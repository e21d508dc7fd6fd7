package cli

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/internal/sys/early"
	"github.com/shardline/shardline/internal/tools/worker"
	"github.com/shardline/shardline/internal/tools/worker/cloud"
)

// noticeFlags say how a worker learns that its machine is about to go, and what it does then.
type noticeFlags struct {
	stopAfter, grace time.Duration
	cloud, signal    string
	// watcher is nil without a cloud.
	watcher *cloud.Watcher
}

func (n *noticeFlags) parse(c *worker.Config) (err error) {
	if c.Loop.Grace = n.grace; n.signal != "" {
		c.NoticeSignal = unix.SignalNum("SIG" + strings.TrimPrefix(strings.ToUpper(n.signal), "SIG"))
		if c.NoticeSignal == 0 || c.NoticeSignal == syscall.SIGKILL || c.NoticeSignal == syscall.SIGSTOP {
			return fmt.Errorf("--notice-signal must name a signal that a program can handle, such as USR1 or TERM, and is %q", n.signal)
		}
	}
	if n.cloud != "" {
		n.watcher, err = cloud.NewWatcher(n.cloud, os.Getenv(cloud.AddressVariable))
	}
	return err
}

// follow gives the loop its notice, and returns a context that ends with it. SIGUSR1, --stop-after, the cloud and drain each give notice.
// SIGTERM is no notice, since the programs may have had it too, and what they print from then on cannot be trusted.
func (n *noticeFlags) follow(c *worker.Config) (draining context.Context, drain context.CancelFunc) {
	draining, drain = context.WithCancel(context.Background())
	c.Loop.Notice = draining.Done()
	if n.stopAfter > 0 {
		time.AfterFunc(n.stopAfter, drain)
	}
	signals := early.Notices()
	go func() { <-signals; drain() }()
	if n.watcher == nil {
		return draining, drain
	}
	graceOver, out := make(chan struct{}), c.Log
	var graceEnd atomic.Pointer[time.Time]
	c.Loop.GraceOver, c.Loop.GraceEnd = graceOver, graceEnd.Load
	log := func(text string) { _, _ = fmt.Fprintln(out, "shardline:", text) }
	go func() { // A worker that is already draining still needs the cloud's deadline.
		notice := n.watcher.Await(context.Background(), log)
		grace := notice.Grace(n.grace)
		graceEnd.Store(new(time.Now().Add(grace)))
		log(fmt.Sprintf("the cloud has given notice, so running jobs are handed back within %v", grace.Round(time.Second)))
		drain()
		time.AfterFunc(grace, func() { close(graceOver) })
	}()
	return draining, drain
}
