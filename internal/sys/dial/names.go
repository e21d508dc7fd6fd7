package dial

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"
)

// freshAnswerWait is how long a try waits for a lookup when it could use the last answer.
const freshAnswerWait = 100 * time.Millisecond

// names is shared by the whole process.
var names = newDirectory(func(host string) ([]netip.Addr, error) {
	return net.DefaultResolver.LookupNetIP(context.Background(), "ip", host) // The resolver has its own time-outs.
})

// directory looks a name up for every try, but only once at a time.
type directory struct {
	resolve func(host string) ([]netip.Addr, error)

	mu     sync.Mutex
	byHost map[string]*entry
}

type entry struct {
	// ips is the last answer. It outlasts a resolver that fails, but not one that says that the name is gone.
	ips []netip.Addr
	err error
	// pending is closed when the lookup under way ends. It is nil if there is none.
	pending chan struct{}
}

func newDirectory(resolve func(string) ([]netip.Addr, error)) *directory {
	return &directory{resolve: resolve, byHost: map[string]*entry{}}
}

// lookUp returns at least one address, or an error. Callers must not change the addresses.
func (d *directory) lookUp(ctx context.Context, host string) ([]netip.Addr, error) {
	d.mu.Lock()
	e := d.byHost[host]
	if e == nil {
		e = &entry{}
		d.byHost[host] = e
	}
	if e.pending == nil {
		e.pending = make(chan struct{})
		go d.refresh(host, e)
	}
	pending := e.pending
	var impatient <-chan time.Time
	if len(e.ips) > 0 {
		impatient = time.After(freshAnswerWait)
	}
	d.mu.Unlock()

	select {
	case <-pending:
	case <-impatient:
	case <-ctx.Done():
		return nil, fmt.Errorf("looking up %s: %w", host, ctx.Err())
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(e.ips) == 0 {
		return nil, e.err
	}
	return e.ips, nil
}

func (d *directory) refresh(host string, e *entry) {
	ips, err := d.resolve(host)
	if err == nil && len(ips) == 0 {
		err = &net.DNSError{Err: "no address", Name: host, IsNotFound: true}
	}
	for i, ip := range ips {
		ips[i] = ip.Unmap()
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if failure, ok := errors.AsType[*net.DNSError](err); err == nil || ok && failure.IsNotFound {
		e.ips = ips
	}
	close(e.pending)
	e.err, e.pending = err, nil
}
