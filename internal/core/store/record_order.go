package store

import (
	"strings"

	"github.com/google/btree"
)

// recordOrder sorts the keys of one layer of unsaved records, so that a walk meets only those of its prefix. Keys with the
// same first byte are a family. A family is sorted from its first walk on, so records that nobody walks cost nothing here.
type recordOrder map[byte]*btree.BTreeG[string]

// add is told of a key that is new in the layer.
func (o recordOrder) add(key string) {
	if len(o) > 0 && key != "" && o[key[0]] != nil {
		o[key[0]].ReplaceOrInsert(key)
	}
}

// each visits the layer's keys that have a prefix, from a key on. Unless the prefix is empty, it does so in order, and until visit returns false.
func (o *recordOrder) each(layer map[string][]byte, prefix, from string, visit func(key string) bool) {
	if prefix == "" || len(layer) == 0 {
		for key := range layer {
			if key >= from {
				visit(key)
			}
		}
		return
	}
	o.family(layer, prefix[0]).AscendGreaterOrEqual(max(prefix, from), func(key string) bool {
		return strings.HasPrefix(key, prefix) && visit(key)
	})
}

func (o *recordOrder) family(layer map[string][]byte, first byte) *btree.BTreeG[string] {
	if keys := (*o)[first]; keys != nil {
		return keys
	}
	keys := btree.NewOrderedG[string](16)
	for key := range layer {
		if key != "" && key[0] == first {
			keys.ReplaceOrInsert(key)
		}
	}
	if *o == nil {
		*o = recordOrder{}
	}
	(*o)[first] = keys
	return keys
}
