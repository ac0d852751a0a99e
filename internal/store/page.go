package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
)

// ErrBadPage reports a page that is malformed or out of order.
var ErrBadPage = errors.New("bad page")

// AppendPair adds a pair to a page. Keys must be added in ascending order.
func AppendPair(page, key, value []byte) []byte {
	page = binary.AppendUvarint(page, uint64(len(key)))
	page = binary.AppendUvarint(page, uint64(len(value)))
	return append(append(page, key...), value...)
}

// EachPair visits a page's pairs in order, until one is malformed or visit returns an error.
// Keys and values point into the page.
func EachPair(page []byte, visit func(key, value []byte) error) error {
	var previous []byte
	for len(page) > 0 {
		key, value, rest, ok := cutPair(page)
		if !ok {
			return fmt.Errorf("%w: a pair is cut short", ErrBadPage)
		}
		if previous != nil && bytes.Compare(previous, key) >= 0 {
			return fmt.Errorf("%w: keys are out of order", ErrBadPage)
		}
		if err := visit(key, value); err != nil {
			return err
		}
		previous, page = key, rest
	}
	return nil
}

func cutPair(page []byte) (key, value, rest []byte, ok bool) {
	keyLen, n := binary.Uvarint(page)
	if n <= 0 {
		return nil, nil, nil, false
	}
	valueLen, m := binary.Uvarint(page[n:])
	if m <= 0 {
		return nil, nil, nil, false
	}
	page = page[n+m:]
	if keyLen > uint64(len(page)) || valueLen > uint64(len(page))-keyLen {
		return nil, nil, nil, false
	}
	end := keyLen + valueLen
	return page[:keyLen:keyLen], page[keyLen:end:end], page[end:], true
}
