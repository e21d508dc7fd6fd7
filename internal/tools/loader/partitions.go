package loader

import (
	"fmt"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/shardline/shardline/internal/tools/tabular"
)

// Spark, pandas, DuckDB and others save a table as folders named key=value, and leave that column out of the files.
// A folder for one run of an experiment is named in the same way, so only the user, or files whose values differ, can tell.

// Partitions says whether folders named key=value are columns.
type Partitions string

// The user's answers.
const (
	LoadPartitions Partitions = "load"
	SkipPartitions Partitions = "skip"
)

// nullPartition stands for a missing value.
const nullPartition = "__HIVE_DEFAULT_PARTITION__"

// findPartitions gives each file the partitions below the folder that all the files share, and those that this folder's path ends in.
func (l *load) findPartitions() {
	if l.Partitions == SkipPartitions {
		return
	}
	files := slices.DeleteFunc(slices.Clone(l.files), func(f *file) bool { return f.source.name == pipeName })
	if len(files) == 0 {
		return
	}
	shared := files[0].folders()
	for _, f := range files {
		for own := f.folders(); len(own) < len(shared) || !slices.Equal(own[:len(shared)], shared); {
			shared = shared[:len(shared)-1]
		}
	}
	root := len(shared)
	for root > 0 && isPartition(shared[root-1]) {
		root--
	}
	for _, f := range files {
		f.partitions = partitionsOf(f.folders()[root:])
		if !slices.Equal(f.partitions, files[0].partitions) {
			l.Partitions = LoadPartitions
		}
	}
}

func (f *file) folders() []string {
	return strings.Split(filepath.Dir(f.source.name), string(filepath.Separator))
}

func isPartition(folder string) bool { return strings.Index(folder, "=") > 0 }

func partitionsOf(folders []string) (partitions []tabular.Partition) {
	for _, folder := range folders {
		if key, value, _ := strings.Cut(folder, "="); isPartition(folder) {
			if value == nullPartition {
				value = ""
			}
			partitions = append(partitions, tabular.Partition{Key: unescape(key), Value: unescape(value)})
		}
	}
	return partitions
}

// unescape leaves text such as 5% as it is.
func unescape(text string) string {
	if plain, err := url.PathUnescape(text); err == nil && utf8.ValidString(plain) {
		return plain
	}
	return text
}

// checkPartitions refuses a file whose folder may or may not be one of its columns.
func (l *load) checkPartitions(table *tabular.Table) error {
	if len(table.Partitions) == 0 || l.Partitions == LoadPartitions || l.Columns != nil {
		return nil
	}
	p := table.Partitions[0]
	return fmt.Errorf("cannot tell whether the folder %.60q holds a column of the table; give --partitions load or --partitions skip", p.Key+"="+p.Value)
}
