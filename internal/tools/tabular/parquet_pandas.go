package tabular

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// rangeIndex is an index of evenly spaced ints, which pandas stores only in a file's metadata.
type rangeIndex struct {
	Kind              string
	Name              any
	Start, Stop, Step int64
}

func (r rangeIndex) length() int64 {
	if r.Step == 0 {
		return 0
	}
	length := (r.Stop - r.Start) / r.Step
	if (r.Stop-r.Start)%r.Step != 0 {
		length++
	}
	return length
}

// pandasColumn is a column of the frame that was saved, even if a partition's folder holds it.
type pandasColumn struct {
	Name       any
	PandasType any `json:"pandas_type"`
	NumpyType  any `json:"numpy_type"`
}

// declaresText reports whether a column was text in its frame. A folder's name cannot show that of a PDB code such as 1e66.
func (p *parquetRows) declaresText(name string) bool {
	return slices.ContainsFunc(p.declared, func(c pandasColumn) bool {
		return c.Name == name && (c.PandasType == "unicode" || c.NumpyType == "str" || c.NumpyType == "string")
	})
}

// readPandasIndex finds the index of a file that pandas wrote. One with a name is a column, wherever it is stored.
// Ints without a name are only the places that the rows had in a larger frame.
func (p *parquetRows) readPandasIndex(wanted []string) error {
	text, found := p.file.lookUp("pandas")
	if !found || p.total == 0 {
		return nil
	}
	var metadata struct {
		Indexes []json.RawMessage `json:"index_columns"`
		Columns []pandasColumn    `json:"columns"`
	}
	// Metadata that cannot be read, as when it holds NaN, is a fault only if it may hide a column.
	if err := json.Unmarshal([]byte(text), &metadata); err != nil && wanted == nil && strings.Contains(text, `"range"`) {
		return fmt.Errorf("cannot read which index pandas gave the file (%w); name the columns to load with --columns", err)
	}
	p.declared = metadata.Columns
	if len(metadata.Indexes) != 1 {
		return nil
	}
	var stored string
	if json.Unmarshal(metadata.Indexes[0], &stored) == nil {
		i := slices.Index(p.header, stored)
		if (stored == "__index_level_0__" || stored == "__null_dask_index__") && i >= 0 && len(p.header) > 1 && p.kindOf(i) == tuple.Int {
			p.unnamedIndex = stored
		}
		return nil
	}
	var index rangeIndex
	if err := json.Unmarshal(metadata.Indexes[0], &index); err != nil {
		return damaged(err)
	}
	name := fmt.Sprint(index.Name)
	switch {
	case index.Kind != "range" || index.Name == nil || slices.Contains(p.header, name):
	case index.length() == p.total:
		var text []byte
		p.indexes = []outsideColumn{{name, tuple.Any, func(row int64) []byte {
			text = strconv.AppendInt(text[:0], index.Start+row*index.Step, 10)
			return text
		}}}
	case wanted == nil || containsFold(wanted, name):
		return fmt.Errorf("the pandas index %.40q was saved for %d rows, and the file has %d of them, so their values are lost; "+
			"save the frame again with index=True, or pick the other columns with --columns", name, index.length(), p.total)
	}
	return nil
}

// leaveOutUnnamedIndex picks the other columns, unless the user has picked some or given a type for each.
func (t *Table) leaveOutUnnamedIndex() {
	if t.parquet == nil || t.parquet.unnamedIndex == "" || t.options.Columns != nil || len(t.options.Types) == len(t.rows.names()) {
		return
	}
	t.options.Columns = slices.DeleteFunc(slices.Clone(t.rows.names()), func(name string) bool { return name == t.parquet.unnamedIndex })
	t.note("left out the pandas index, which has no name; to keep it, list %s in --columns", t.parquet.unnamedIndex)
}
