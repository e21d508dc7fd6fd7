package tabular

import (
	"bufio"
	"cmp"
	"errors"
	"hash/crc32"
	"io"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
	"github.com/pierrec/lz4/v4"
)

// lz4Ratio is the most that LZ4 can shrink a page by.
const lz4Ratio = 255

// checkPages looks for the two kinds of damage that the library does not survive. It skips the checksum
// of a dictionary, and answers a broken LZ4 page by doubling its buffer for ever.
func checkPages(r io.ReaderAt, size int64, file *parquet.File) error {
	groups, pages := file.Metadata().RowGroups, bufio.NewReader(nil)
	for _, group := range groups {
		for i := range group.Columns {
			chunk := &group.Columns[i].MetaData
			isLZ4 := groups[0].Columns[i].MetaData.Codec == format.Lz4Raw // the library goes by the first group
			if chunk.DictionaryPageOffset == 0 && !isLZ4 {
				continue
			}
			start := cmp.Or(chunk.DictionaryPageOffset, chunk.DataPageOffset)
			end, foundData := min(start+chunk.TotalCompressedSize, size), chunk.NumValues == 0
			section := io.NewSectionReader(r, start, end-start)
			pages.Reset(section)
			for at := start; at < end && (isLZ4 || at == start); {
				foundData = foundData || at == chunk.DataPageOffset
				if err := checkPage(pages, end-at, isLZ4); err != nil {
					return err
				}
				read, _ := section.Seek(0, io.SeekCurrent) // which cannot fail
				at = start + read - int64(pages.Buffered())
			}
			if isLZ4 && !foundData {
				return errors.New("a column's data does not start at a page")
			}
		}
	}
	return nil
}

// checkPage reads the next page, which has at most room bytes.
func checkPage(pages *bufio.Reader, room int64, isLZ4 bool) error {
	var header format.PageHeader
	if err := thrift.NewDecoder(new(thrift.CompactProtocol).NewReader(pages)).Decode(&header); err != nil {
		return err
	}
	packed, unpacked := int64(header.CompressedPageSize), int64(header.UncompressedPageSize)
	if packed < 0 || packed > room || unpacked < 0 || isLZ4 && unpacked > packed*lz4Ratio {
		return errors.New("a page has an impossible size")
	}
	page := make([]byte, packed)
	if _, err := io.ReadFull(pages, page); err != nil {
		return err
	}
	if header.CRC != 0 && uint32(header.CRC) != crc32.ChecksumIEEE(page) {
		return errors.New("a page does not match its checksum")
	}
	if v2 := header.DataPageHeaderV2.V; header.Type == format.DataPageV2 { // its levels are never compressed
		page = page[v2.RepetitionLevelsByteLength+v2.DefinitionLevelsByteLength:]
		isLZ4 = isLZ4 && (!v2.IsCompressed.Valid || v2.IsCompressed.V)
	}
	if isLZ4 {
		if _, err := lz4.UncompressBlock(page, make([]byte, unpacked)); err != nil {
			return err
		}
	}
	return nil
}
