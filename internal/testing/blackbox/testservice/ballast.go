package testservice

import (
	"bytes"
	"encoding/binary"
	"strconv"
	"strings"

	"meridian/sdk"
)

// BlockSize is the size of one block of ballast: incompressible data that makes a service worth a bulk copy.
const BlockSize = 4096

// What an audit says of a block that has no version.
const (
	Absent  = -1
	Garbled = -2
)

// Churn says which of so many blocks the entry with this receipt changes, and the version that it leaves.
func Churn(r Receipt, blocks int) (block, version int) {
	block = int(r.Chain >> 8 % uint64(blocks))
	if r.Chain%5 == 0 {
		return block, Absent
	}
	return block, r.Position
}

func churn(c *sdk.Context, r Receipt) {
	stored, _ := c.Get("blocks")
	blocks, _ := strconv.Atoi(string(stored))
	if blocks == 0 {
		return
	}
	if block, version := Churn(r, blocks); version == Absent {
		c.Delete(Key("b", block))
	} else {
		c.Put(Key("b", block), Block(c.Self(), block, version))
	}
}

// Block returns a version of a block of a service's ballast. No other service has the same bytes.
func Block(service string, block, version int) []byte {
	b := content(block, version)
	copy(b[8:], service+" ")
	return b
}

func content(block, version int) []byte {
	b := binary.LittleEndian.AppendUint64(make([]byte, 0, BlockSize), uint64(version))
	for x := uint64(block+1)*0x9e3779b97f4a7c15 + uint64(version); len(b) < BlockSize; {
		x ^= x << 13
		x ^= x >> 7
		x ^= x << 17
		b = binary.LittleEndian.AppendUint64(b, x)
	}
	return b
}

// Payload returns incompressible bytes that depend on their number.
func Payload(size int) []byte {
	b := make([]byte, 0, size+BlockSize)
	for block := 0; len(b) < size; block++ {
		b = append(b, content(block, size)...)
	}
	return b[:size]
}

// fill takes "FROM TO", and writes those blocks at version 0. It is called in order, before anything else.
func fill(c *sdk.Context, body []byte) ([]byte, error) {
	from, to := span(body)
	for block := from; block < to; block++ {
		c.Put(Key("b", block), Block(c.Self(), block, 0))
	}
	c.Put("blocks", []byte(strconv.Itoa(to)))
	return nil, nil
}

// audit takes "FROM TO", and replies with the version of each of those blocks.
func audit(c *sdk.Context, body []byte) (reply []byte, _ error) {
	from, to := span(body)
	for block := from; block < to; block++ {
		version := Absent
		if value, ok := c.Get(Key("b", block)); ok {
			version = Garbled
			if len(value) == BlockSize {
				if v := int(binary.LittleEndian.Uint64(value)); bytes.Equal(value, Block(c.Self(), block, v)) {
					version = v
				}
			}
		}
		reply = append(strconv.AppendInt(reply, int64(version), 10), ' ')
	}
	return reply, nil
}

func span(body []byte) (from, to int) {
	first, second, _ := strings.Cut(string(body), " ")
	from, _ = strconv.Atoi(first)
	to, _ = strconv.Atoi(second)
	return from, to
}

// Key is that of an entry ("e") or a block ("b"). It sorts in the order of the numbers.
func Key(prefix string, n int) string { return prefix + strconv.Itoa(1_000_000_000+n) }
