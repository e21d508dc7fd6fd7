// Command faultnode is the shardline program with a disk and a calendar clock that the
// fault check's rig controls.
package main

import (
	"encoding/json"
	"log"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/server"
	"github.com/shardline/shardline/internal/tools/cli"
	"github.com/shardline/shardline/internal/verify/faultcheck/disk"
	"github.com/shardline/shardline/internal/verify/faultcheck/rig"
)

func main() {
	dir := os.Getenv(rig.DirVariable)
	if dir == "" { // The rig runs an operator's command.
		os.Exit(cli.Main())
	}
	files, err := disk.New(filepath.Join(dir, rig.UndoFolder))
	if err != nil {
		log.Fatal(err)
	}
	var clockOffset atomic.Int64
	obey := func() {
		var conditions rig.Conditions
		content, err := os.ReadFile(filepath.Join(dir, rig.ConditionsFile))
		if err == nil {
			err = json.Unmarshal(content, &conditions)
		}
		if err != nil {
			log.Fatal(err)
		}
		files.Set(conditions.Disk)
		clockOffset.Store(int64(conditions.ClockOffset))
	}
	obey()
	go func() {
		for range time.Tick(50 * time.Millisecond) {
			obey()
		}
	}()
	cli.ServeHook = func(c *server.Config) {
		c.Disk = files.WithFailures()
		c.Wall = func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }
	}
	os.Exit(cli.Main())
}
