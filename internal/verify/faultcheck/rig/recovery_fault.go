package rig

import (
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"strings"

	"github.com/shardline/shardline/internal/tools/operator"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// recoverWithoutOne cuts all power, and one machine stays away, so no disk that shared a shard with it can be vouched for.
// Every confirmed write is on one of the others, so `shardline recover` must lose nothing. The absent node then
// returns with its old folder, and is emptied.
func recoverWithoutOne(r *Rig, nodes []*Node) {
	absent, present := nodes[0], nodes[1:]
	r.awaitReplicas(present[0], absent, true)
	r.slowSyncs(nodes...)
	r.stalls.Outage()
	r.CutPower(nodes...)
	for _, n := range present {
		n.Start()
	}
	for _, n := range present {
		r.await(fmt.Sprint("an answer from ", n), func() error {
			_, err := n.Status()
			return err
		})
	}
	found, err := r.recoverThrough(present[0])
	if err != nil || len(found.Nodes) != len(present) || len(found.Losses) == 0 {
		r.Violate(verdict.Repairs, "`recover` found %+v, and ended with: %v", found, err)
		return
	}
	r.Add("shards recovered", len(found.Losses))
	absent.Start()
	r.holdBriefly()
	absent.ReplaceFolder("")
}

func (r *Rig) recoverThrough(n *Node) (found operator.Findings, err error) {
	ctx, cancel := context.WithTimeout(r.ctx, repairBound)
	defer cancel()
	command := exec.CommandContext(ctx, r.Binary, "recover", "--accept-loss", "--json", "--addr", n.Addr())
	var complaints strings.Builder
	command.Stderr = &complaints
	output, err := command.Output()
	if err != nil {
		return found, fmt.Errorf("%w: %s", err, &complaints)
	}
	err = json.Unmarshal(output, &found)
	return found, err
}
