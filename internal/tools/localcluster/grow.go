package localcluster

import (
	"slices"
	"strings"
)

// Grow starts more nodes, with their folders in dir, and returns them without waiting until they have joined c.
func (c *Cluster) Grow(dir string, nodes int) (*Cluster, error) {
	o := c.options
	o.Dir, o.Nodes, o.Port, o.MemoryDir = dir, nodes, 0, ""
	o.Args = append(slices.Clip(o.Args), "--join", strings.Join(c.addrs, ","))
	if err := o.PrepareDir(); err != nil {
		return nil, err
	}
	addrs, err := chooseAddrs(o)
	if err != nil {
		return nil, err
	}
	added := &Cluster{options: o, addrs: addrs, probes: c.probes}
	for i := range addrs {
		node, err := added.launch(i, false)
		if err != nil {
			added.Stop()
			return nil, err
		}
		added.nodes = append(added.nodes, node)
	}
	return added, nil
}
