package loader

import (
	"bytes"
	"context"
	"time"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/sys/pace"
	"github.com/shardline/shardline/internal/tools/tabular"
)

// guessEvery is how often a load looks for its name in what a pipe has given so far.
const guessEvery = 20 * time.Millisecond

// namelessPatience is how long a load holds back every wait before it says so. The pipe's writer may be one of them.
const namelessPatience = 5 * time.Second

// markEarly holds back "wait" until a load without a name has read enough to settle the layout. Its marker
// is for every name at first, and for one as soon as the first two rows of a slow pipe agree on that.
// The function that it returns ends the guessing, and returns the marker, if there is one.
func (l *load) markEarly(ctx context.Context) (end func() *runMarker, err error) {
	if l.name == "" {
		if l.marker, err = startMarker(ctx, l.space, admin.AnyName, l.input); err == nil {
			err = l.openFiles(ctx)
		}
	}
	marker := l.marker
	if err != nil || marker == nil || l.files[0].source.copy == nil {
		return func() *runMarker { return marker }, err
	}
	first := l.files[0]
	options := l.tableOptions(first)
	guessing, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		warn, warnAt := l.Warn, time.Now().Add(namelessPatience)
		for known := 0; pace.Sleep(guessing, guessEvery); {
			if warn != nil && marker.name == admin.AnyName && time.Now().After(warnAt) {
				warn("until the pipe's rows show their name, no wait in this space ends; --as holds back only those for one name")
				warn = nil
			}
			head := first.source.head()
			if len(head) == known {
				continue
			}
			known = len(head)
			if name := guessName(head, options); name != marker.name {
				if better, err := startMarker(ctx, l.space, name, l.input); err == nil {
					_ = marker.stop(ctx) // a cluster that cannot be reached fails the load
					marker = better
				}
			}
		}
	}()
	return func() *runMarker {
		cancel()
		<-done
		return marker
	}, nil
}

// guessName returns the name that the start of a pipe implies, or admin.AnyName. One row could still be a title or a header.
func guessName(head []byte, options tabular.Options) string {
	options.Growing = true
	table, err := tabular.Open(bytes.NewReader(head), options)
	if err != nil && options.Header == nil { // later rows may show that the first is data
		options.Header = new(false)
		table, err = tabular.Open(bytes.NewReader(head), options)
	}
	if err != nil {
		return admin.AnyName
	}
	defer table.Close()
	if len(table.First) > limits.NameBytes || !table.RepeatsFirst() {
		return admin.AnyName
	}
	return table.First
}
