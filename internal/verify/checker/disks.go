package main

import (
	"flag"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

var smallDisks = flag.Bool("disks", false, "give each node a tmpfs of 600 MiB, for the faults that fill it; start the program with unshare -m")

func mountDisk(dir string) {
	if *smallDisks {
		must(unix.Mount("tmpfs", dir, "tmpfs", 0, "size=600m,mode=700"))
	}
}

// fill leaves so many bytes free for a while.
func (f *Fault) fill(nodes []*Node, left int64) {
	f.mark(outage)
	for _, n := range nodes {
		var disk unix.Statfs_t
		must(unix.Statfs(n.disk(), &disk))
		file, err := os.Create(filepath.Join(n.disk(), "filler"))
		must(err)
		for size := int64(disk.Bavail)*disk.Bsize - left; size > 0 && unix.Fallocate(int(file.Fd()), 0, 0, size) != nil; {
			size -= 1 << 20
		}
		must(file.Close())
		defer wipe(file.Name())
	}
	if f.sleep(2000, 4000); f.rng.IntN(2) == 0 {
		f.kill(f.few...)
		f.launch(f.few...)
	}
	f.sleep(1000, 3000)
}

func init() {
	faults["disk-one"] = func(f *Fault) { f.fill(f.few, []int64{0, 20 << 20, 100 << 20}[f.rng.IntN(3)]) }
	faults["disk-low"] = func(f *Fault) { f.fill(f.all, 110<<20) }
	faults["disk-scant"] = func(f *Fault) { f.fill(f.all, 25<<20) }
	faults["disk-none"] = func(f *Fault) { f.fill(f.all, 0) }
}
