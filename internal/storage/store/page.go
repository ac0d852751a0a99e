package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"sync"
)

// ErrBadPage reports a page that is malformed or out of order.
var ErrBadPage = errors.New("bad page")

// A Page is a part of a copy: pairs in ascending order of their keys.
type Page struct {
	Pairs []byte
	Next  []byte // the key at which the next page starts, or nil after the last
	Index uint64 // of the log entry after which the pairs had these values
}

const smallPageBytes, largePageBytes = 16 << 10, 16 << 20

var pageBuffers sync.Pool

// Release lets a later page have the memory of this one's pairs, so no slice of them may outlive the call.
// Calling it is optional.
func (p *Page) Release() {
	if cap(p.Pairs) > 2*smallPageBytes {
		pageBuffers.Put(new(p.Pairs))
	}
	p.Pairs = nil
}

// add appends a change and reports true, or else ends the page before it.
func (p *Page) add(key, value []byte, present bool, maxBytes int) bool {
	if len(p.Pairs) > 0 && len(p.Pairs)+len(key)+len(value) > maxBytes {
		p.Next = bytes.Clone(key)
		return false
	}
	// Most spaces are tiny. One that isn't will probably fill the page, so grow it only once.
	if full := min(maxBytes, largePageBytes) + 16; len(p.Pairs) > smallPageBytes && cap(p.Pairs) < full {
		if buffer, _ := pageBuffers.Get().(*[]byte); buffer != nil && cap(*buffer) >= full {
			p.Pairs = append((*buffer)[:0], p.Pairs...)
		} else {
			p.Pairs = append(make([]byte, 0, full), p.Pairs...)
		}
	}
	p.Pairs = AppendChange(p.Pairs, key, value, present)
	return true
}

// endsBefore ends the page at the key end, unless that is nil or a key is still below it.
func (p *Page) endsBefore(key, end []byte) bool {
	if end != nil && bytes.Compare(key, end) >= 0 {
		p.Next = end
	}
	return p.Next != nil
}

// deletion stands for the length of the value of a key that has been deleted.
const deletion = math.MaxUint32

// AppendPair adds a pair to a page. Keys must be added in ascending order.
func AppendPair(page, key, value []byte) []byte { return AppendChange(page, key, value, true) }

// AppendChange encodes that a key has been given a value, or has been deleted.
func AppendChange(b, key, value []byte, present bool) []byte {
	if present && len(key)|len(value) < 0x80 {
		return append(append(append(b, byte(len(key)), byte(len(value))), key...), value...)
	}
	b = binary.AppendUvarint(b, uint64(len(key)))
	if !present {
		return append(binary.AppendUvarint(b, deletion), key...)
	}
	return append(append(binary.AppendUvarint(b, uint64(len(value))), key...), value...)
}

// EachPair visits a page's pairs in order, until one is malformed or visit returns an error.
// Keys and values point into the page.
func EachPair(page []byte, visit func(key, value []byte) error) error {
	return eachInOrder(page, func(key, value []byte, present bool) error {
		if !present {
			return fmt.Errorf("%w: a key has no value", ErrBadPage)
		}
		return visit(key, value)
	})
}

func eachInOrder(page []byte, visit func(key, value []byte, present bool) error) error {
	var previous []byte
	return EachChange(page, func(key, value []byte, present bool) error {
		if previous != nil && bytes.Compare(previous, key) >= 0 {
			return fmt.Errorf("%w: keys are out of order", ErrBadPage)
		}
		previous = key
		return visit(key, value, present)
	})
}

// EachChange is like EachPair, but allows deletions, and keys in any order.
func EachChange(changes []byte, visit func(key, value []byte, present bool) error) error {
	for len(changes) > 0 {
		key, value, rest, ok := cutPair(changes)
		if !ok {
			return fmt.Errorf("%w: a pair is cut short", ErrBadPage)
		}
		if err := visit(key, value, value != nil); err != nil {
			return err
		}
		changes = rest
	}
	return nil
}

// cutPair returns a nil value for a deletion, and for nothing else.
func cutPair(page []byte) (key, value, rest []byte, ok bool) {
	if len(page) > 2 && page[0]|page[1] < 0x80 {
		if split, end := 2+int(page[0]), 2+int(page[0])+int(page[1]); end <= len(page) {
			return page[2:split:split], page[split:end:end], page[end:], true
		}
	}
	keyLen, n := binary.Uvarint(page)
	if n <= 0 {
		return nil, nil, nil, false
	}
	valueLen, m := binary.Uvarint(page[n:])
	if m <= 0 {
		return nil, nil, nil, false
	}
	page = page[n+m:]
	if valueLen == deletion && keyLen <= uint64(len(page)) {
		return page[:keyLen:keyLen], nil, page[keyLen:], true
	}
	if keyLen > uint64(len(page)) || valueLen > uint64(len(page))-keyLen {
		return nil, nil, nil, false
	}
	end := keyLen + valueLen
	return page[:keyLen:keyLen], page[keyLen:end:end], page[end:], true
}
