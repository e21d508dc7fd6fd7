package main

import (
	"fmt"
	"path/filepath"
	"sync"
	"time"

	sl "github.com/shardline/shardline"
)

// stillness is held for reading by each round of mix, except between its steps.
var stillness sync.RWMutex

// restoreAll replaces the cluster with a restored backup between two steps of mix, whose models go on as if nothing had happened.
// It runs only when it is named, and with no other workload.
func restoreAll(f *Fault) {
	f.sleep(2000, 4000)
	stillness.Lock()
	defer stillness.Unlock()
	f.mark(outage)
	folder := filepath.Join(f.dir, fmt.Sprint("backup", f.serial.Add(1)))
	defer wipe(folder)
	f.admin("backup", folder)
	f.kill(f.all...)
	for _, n := range f.all {
		wipe(n.data())
		wipe(n.mirror())
	}
	if code, out := f.cli(time.Minute, "restore", folder, "--data", f.all[0].data(), "--replicas", fmt.Sprint(f.Replicas)); code != 0 {
		panic(out)
	}
	f.launch(f.all...)
	f.repair(f.all)
	for i, c := range append(f.pinned, f.roamers...) {
		go c.client.Close()
		if c.roams {
			c.client = f.connect(f.all)
		} else {
			c.client = f.connect(f.all[i:i+1], sl.WithFixedAddrs())
		}
	}
	for _, c := range f.pythons {
		c.bridge.end()
		c.bridge = f.startBridge(c.name).bridge
	}
}

func init() { faults["recover-from-backup"] = restoreAll }
