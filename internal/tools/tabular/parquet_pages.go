package tabular

import (
	"bufio"
	"cmp"
	"errors"
	"hash/crc32"
	"io"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
	"github.com/pierrec/lz4/v4"
)

// lz4Ratio is the most that LZ4 can shrink a page by.
const lz4Ratio = 255

// checkPages looks for the two kinds of damage that the library does not survive. It skips the checksum
// of a dictionary, and answers a broken LZ4 page by doubling its buffer for ever.
func checkPages(file *io.SectionReader, chunk *format.ColumnMetaData) error {
	isLZ4, pages := chunk.Codec == format.Lz4Raw, bufio.NewReader(nil)
	start := cmp.Or(chunk.DictionaryPageOffset, chunk.DataPageOffset)
	end, foundData := min(start+chunk.TotalCompressedSize, file.Size()), chunk.NumValues == 0
	for at := start; at < end; {
		foundData = foundData || at == chunk.DataPageOffset
		rest := io.NewSectionReader(file, at, end-at)
		pages.Reset(rest)
		unread, err := checkPage(pages, end-at, chunk.Codec)
		if err != nil {
			return err
		}
		read, _ := rest.Seek(0, io.SeekCurrent) // which cannot fail
		at += read - int64(pages.Buffered()) + unread
	}
	if isLZ4 && !foundData {
		return errors.New("a column's data does not start at a page")
	}
	return nil
}

// checkPage checks the next page, which has at most room bytes. It returns how many of them it did not need to read.
func checkPage(pages *bufio.Reader, room int64, codec format.CompressionCodec) (unread int64, err error) {
	isLZ4 := codec == format.Lz4Raw
	var header format.PageHeader
	if err := thrift.NewDecoder(new(thrift.CompactProtocol).NewReader(pages)).Decode(&header); err != nil {
		return 0, err
	}
	packed, unpacked := int64(header.CompressedPageSize), int64(header.UncompressedPageSize)
	if packed < 0 || packed > room || unpacked < 0 || isLZ4 && unpacked > packed*lz4Ratio {
		return 0, errors.New("a page has an impossible size")
	}
	v2 := header.DataPageHeaderV2.V
	levels := int64(v2.RepetitionLevelsByteLength + v2.DefinitionLevelsByteLength) // which are never compressed
	isPacked := !v2.IsCompressed.Valid || v2.IsCompressed.V
	if header.Type == format.DataPageV2 && isPacked && levels == packed && levels == unpacked && codec == format.Snappy {
		return 0, unreadFeature("a page of version 2 with only nulls")
	}
	if !isLZ4 && header.Type != format.DictionaryPage {
		return packed, nil
	}
	page := make([]byte, packed)
	if _, err := io.ReadFull(pages, page); err != nil {
		return 0, err
	}
	if header.CRC != 0 && uint32(header.CRC) != crc32.ChecksumIEEE(page) {
		return 0, errors.New("a page does not match its checksum")
	}
	if isLZ4 && isPacked {
		_, err = lz4.UncompressBlock(page[levels:], make([]byte, unpacked))
	}
	return 0, err
}
