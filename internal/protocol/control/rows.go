package control

import (
	"google.golang.org/protobuf/encoding/protowire"

	"meridian/internal/protocol/grid"
)

// Every group is told of every row. These let the registry encode a row once for all of them, and let a leader pass over it unread.

// The numbers of fields in control.proto.
const (
	messageRows, messageReady = 1, 7
	rowsVersion, rowsRows     = 1, 2
)

// EncodeRow returns a row as EncodeRows takes it.
func EncodeRow(row *Row) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, rowsRows, protowire.BytesType), Append(nil, row))
}

// EncodeRows returns what Encode would for a message of Rows.
func EncodeRows(version uint64, rows [][]byte) []byte {
	var head []byte
	if version != 0 {
		head = protowire.AppendVarint(protowire.AppendTag(nil, rowsVersion, protowire.VarintType), version)
	}
	size := len(head)
	for _, row := range rows {
		size += len(row)
	}
	b := append(make([]byte, 0, size+16), byte(grid.KindControl))
	b = protowire.AppendVarint(protowire.AppendTag(b, messageRows, protowire.BytesType), uint64(size))
	b = append(b, head...)
	for _, row := range rows {
		b = append(b, row...)
	}
	return b
}

// IsReady reports whether a stream's message is a Ready, without decoding it.
func IsReady(message []byte) bool {
	if len(message) == 0 || grid.Kind(message[0]) != grid.KindControl {
		return false
	}
	field, _, _ := protowire.ConsumeTag(message[1:])
	return field == messageReady
}
