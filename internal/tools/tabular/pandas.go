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

// pandasFrame is what pandas says of the frame that it has saved.
type pandasFrame struct {
	// indexes are the columns that only this metadata holds. unnamedIndex is a stored column that is no part of the table.
	indexes      []outsideColumn
	unnamedIndex string
	declared     []pandasColumn
	// ranged is the index that indexes stands for, if that is among the wanted columns.
	ranged *rangeIndex
}

// declaresText reports whether a column was text in its frame. A folder's name cannot show that of a PDB code such as 1e66.
func (p *pandasFrame) declaresText(name string) bool {
	return slices.ContainsFunc(p.declared, func(c pandasColumn) bool {
		return c.Name == name && (c.PandasType == "unicode" || c.NumpyType == "str" || c.NumpyType == "string")
	})
}

// pandasKey is that of a frame's description, in the metadata of a Parquet file or an Arrow stream.
const pandasKey = "pandas"

// read finds the index in a frame's description. One with a name is a column, wherever it is stored.
// Ints without a name are only the places that the rows had in a larger frame.
func (p *pandasFrame) read(text string, rows *typedRows, wanted []string) error {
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
		i := slices.Index(rows.header, stored)
		if (stored == "__index_level_0__" || stored == "__null_dask_index__") && i >= 0 && len(rows.header) > 1 && rows.kindOf(i) == tuple.Int {
			p.unnamedIndex = stored
		}
		return nil
	}
	var index rangeIndex
	if err := json.Unmarshal(metadata.Indexes[0], &index); err != nil {
		return rows.table.options.Format.damaged(err)
	}
	name := fmt.Sprint(index.Name)
	if index.Kind != "range" || index.Name == nil || slices.Contains(rows.header, name) {
		return nil
	}
	p.indexes = []outsideColumn{{name, tuple.Any, func(dst []byte, line int) []byte {
		return strconv.AppendInt(dst, index.Start+int64(line-1)*index.Step, 10)
	}}}
	if wanted == nil || containsFold(wanted, name) || slices.Contains(wanted, strconv.Itoa(len(rows.header)+1)) {
		p.ranged = &index
	}
	return nil
}

// checkLength refuses a table that has only some of the rows for which its index was saved.
func (p *pandasFrame) checkLength(total int64) error {
	if p.ranged == nil || total == 0 || p.ranged.length() == total {
		return nil
	}
	return fmt.Errorf("the pandas index %.40q was saved for %d rows, and the file has %d of them, so their values are lost; "+
		"save the frame again with index=True, or pick the other columns with --columns", fmt.Sprint(p.ranged.Name), p.ranged.length(), total)
}

// leaveOutUnnamedIndex picks the other columns, unless the user has picked some or given a type for each.
func (t *Table) leaveOutUnnamedIndex() {
	if t.pandas.unnamedIndex == "" || t.options.Columns != nil || len(t.options.Types) == len(t.rows.names()) {
		return
	}
	t.options.Columns = slices.DeleteFunc(slices.Clone(t.rows.names()), func(name string) bool { return name == t.pandas.unnamedIndex })
	t.note("left out the pandas index, which has no name; to keep it, list %s in --columns", t.pandas.unnamedIndex)
}
