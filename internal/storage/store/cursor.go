package store

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// A diskCursor is Pebble's iterator for scans. A handler reads a range with one scan for each key, and a seek costs as much
// as fifty steps. So the cursor remembers where it is, and a scan that goes on from there only steps.
//
// If a move is given a limit, which is a whole key of Pebble's, the iterator may pause there.
type diskCursor struct {
	*pebble.Iterator
	state pebble.IterValidityState
	end   []byte // its upper bound; empty if it has no position
	floor []byte // the disk has no key from here up to its position
	pause []byte // the limit of its last move
}

// seek moves to the first key from one on, and below an end.
func (c *diskCursor) seek(from, end, limit []byte) {
	c.ResetStats()
	if !bytes.Equal(end, c.end) {
		c.end = append(c.end[:0], end...)
		c.SetBounds(nil, c.end)
	} else if c.adjoins(from) {
		if c.state == pebble.IterAtLimit {
			c.next(limit)
		}
		if c.state == pebble.IterValid && bytes.Compare(c.Key(), from) < 0 {
			c.next(limit)
		}
		return
	}
	c.floor, c.pause = append(c.floor[:0], from...), append(c.pause[:0], limit...)
	c.state = c.SeekGEWithLimit(from, limit)
}

// adjoins reports whether a key lies between the floor and the successor of the cursor's position.
func (c *diskCursor) adjoins(key []byte) bool {
	at := c.pause
	if c.state == pebble.IterValid {
		at = c.Key()
	}
	return bytes.Compare(c.floor, key) <= 0 && (c.state == pebble.IterExhausted || bytes.Compare(bytes.TrimSuffix(key, []byte{0}), at) <= 0)
}

func (c *diskCursor) next(limit []byte) {
	if c.state == pebble.IterValid {
		c.floor = append(append(c.floor[:0], c.Key()...), 0)
	}
	c.state, c.pause = c.NextWithLimit(limit), append(c.pause[:0], limit...)
}

// seekDisk returns the cursor, at the first key in a range of a space, or nil if the store has failed.
func (in *part) seekDisk(sp SpaceID, from, to, limit []byte) *diskCursor {
	if in.iterator(&in.ranges.Iterator) == nil {
		return nil
	}
	if in.end = appendDataKey(in.end[:0], sp, to); len(to) == 0 {
		in.end = appendSpaceKey(in.end[:0], sp, inSpaceEnd)
	}
	in.key = appendDataKey(in.key[:0], sp, from)
	in.ranges.seek(in.key, in.end, limit)
	return &in.ranges
}
