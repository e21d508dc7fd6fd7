package main

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"
)

// jolt kills, freezes or cuts off one node for a moment.
func (f *Fault) jolt(n *Node, others []*Node) {
	switch f.rng.IntN(3) {
	case 0:
		f.kill(n)
		f.mark(majority)
		f.sleep(100, 1200)
		f.launch(n)
	case 1:
		f.signal(syscall.SIGSTOP, n)
		f.mark(majority)
		f.sleep(400, 1500)
		f.signal(syscall.SIGCONT, n)
	default:
		filter(cut([]*Node{n}, without(others, n)))
		f.mark(majority)
		f.sleep(400, 1500)
		filter()
	}
	f.mark(majority)
	f.sleep(100, 600)
}

func init() {
	maps.Copy(faults, map[string]func(f *Fault){
		"jolts": func(f *Fault) {
			for range 8 {
				f.jolt(f.shuffled()[0], f.all)
			}
		},
		"reboot-one": func(f *Fault) { f.kill(f.few[0]); wipe(f.few[0].mirror()); f.hold(); f.launch(f.few[0]) },
		"stutter": func(f *Fault) { // a node runs for a few milliseconds at a time
			for range 12 {
				f.signal(syscall.SIGSTOP, f.few...)
				f.mark(majority)
				f.sleep(200, 900)
				f.signal(syscall.SIGCONT, f.few...)
				f.sleep(3, 60)
			}
		},
		"long-freeze": func(f *Fault) { // past --rebuild-after
			f.signal(syscall.SIGSTOP, f.few...)
			f.mark(majority)
			f.sleep(17000, 19000)
			f.signal(syscall.SIGCONT, f.few...)
		},
		"drop-requests": func(f *Fault) { f.network("ip saddr 127.0.0.1 ip daddr " + ips(f.few) + " drop") }, // they arrive late
		"stop-all":      func(f *Fault) { f.mark(outage); f.end(syscall.SIGTERM, f.all...); f.launch(f.all...) },
		"stop-cut-off": func(f *Fault) {
			filter(cut(f.few, f.rest))
			f.mark(majority)
			f.sleep(1, 800)
			f.end(syscall.SIGTERM, f.few...)
			filter()
			f.launch(f.few...)
		},
		"damage": func(f *Fault) { // a few bad bits on one disk
			n := f.few[0]
			f.kill(n)
			f.mark(majority)
			var files []string
			must(filepath.WalkDir(n.data(), func(path string, d fs.DirEntry, _ error) error {
				if info, err := d.Info(); err == nil && info.Mode().IsRegular() && info.Size() > 4096 && info.Size() < 128<<20 {
					files = append(files, path)
				}
				return nil
			}))
			for range min(len(files), 3) {
				path := files[f.rng.IntN(len(files))]
				text, err := os.ReadFile(path)
				must(err)
				for range 1000 {
					if at := f.rng.IntN(len(text)); text[at] != 0 {
						file, err := os.OpenFile(path, os.O_WRONLY, 0)
						must(err)
						_, err = file.WriteAt([]byte{text[at] ^ 4}, int64(at))
						must(err)
						must(file.Close())
						say("changed byte %d of %s", at, path[len(n.dir):])
						break
					}
				}
			}
			f.watchSalvage(n)
			f.launch(n)
		},
		"rough-add-remove": func(f *Fault) { // a node joins and leaves while others are jolted
			members := append(slices.Clone(f.all), f.spare)
			f.launch(f.spare)
			for range 4 {
				f.jolt(members[f.rng.IntN(len(members))], members)
			}
			f.repair(members)
			var leaving sync.WaitGroup
			leaving.Go(func() {
				for try := 0; try < 5; try++ {
					if code, _ := f.cli(2*time.Minute, "node", "drain", f.spare.addr, "--timeout", "90s"); code == 0 {
						return
					}
				}
			})
			for range 3 {
				f.jolt(f.shuffled()[0], members)
			}
			leaving.Wait()
			f.retire(f.spare)
		},
	})
}

// tamper has strace slow down or fail the nodes' syncs for a while. It runs only when it is named.
func (f *Fault) tamper(nodes []*Node, how string) {
	f.mark(outage)
	for _, n := range nodes {
		tracer := command("strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:"+how, "-p", strconv.Itoa(n.cmd.Process.Pid))
		must(tracer.Start())
		defer func() { _ = tracer.Process.Signal(syscall.SIGTERM); _ = tracer.Wait() }()
	}
	f.sleep(5000, 9000)
}

func init() {
	faults["disk-slow"] = func(f *Fault) { f.tamper(f.all, "delay_enter=30000") }
	faults["disk-slow-one"] = func(f *Fault) { f.tamper(f.few, "delay_enter=300000") }
	faults["disk-errors"] = func(f *Fault) { f.tamper(f.all, "error=EIO:when=20+40") }
}

// These cost some shards their majority while others serve, given five nodes.
func init() {
	faults["recover-by-return"] = func(f *Fault) {
		two := f.shuffled()[:2]
		f.mark(outage)
		f.kill(two...)
		f.sleep(4000, 12000)
		f.launch(two[0])
		f.hold()
		f.launch(two[1])
	}
	faults["recover-by-healing"] = func(f *Fault) {
		order := f.shuffled()
		f.mark(outage)
		filter(cut(order[:2], order[2:]))
		f.sleep(4000, 12000)
		filter()
	}
	faults["recover-by-vouch"] = func(f *Fault) { // one node is dead, and another reboots
		dead, rebooted := f.few[0], f.rest[0]
		f.mark(outage)
		f.kill(dead)
		f.sleep(500, 2000)
		f.kill(rebooted)
		wipe(rebooted.mirror())
		f.launch(rebooted)
		f.sleep(2000, 4000)
		code, _ := f.cli(time.Minute, "node", "vouch", rebooted.addr)
		say("vouch: exit %d", code)
		f.sleep(2000, 4000)
		f.launch(dead)
	}
}
