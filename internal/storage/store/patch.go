package store

import "bytes"

// DiffPages returns, in order, the changes that turn one page's pairs into another's.
func DiffPages(old, pairs []byte) (changes []byte, err error) {
	err = joinPages(old, pairs, func(key, was, is []byte) {
		if was == nil || is == nil || !bytes.Equal(was, is) {
			changes = AppendChange(changes, key, is, is != nil)
		}
	}, func(key, _ []byte) { changes = AppendChange(changes, key, nil, false) })
	return changes, err
}

// PatchPage returns a page's pairs after the changes that DiffPages has found.
func PatchPage(old, changes []byte) (pairs []byte, err error) {
	pairs = make([]byte, 0, len(old)+len(changes))
	keep := func(key, value []byte) {
		if value != nil {
			pairs = AppendPair(pairs, key, value)
		}
	}
	err = joinPages(old, changes, func(key, _, is []byte) { keep(key, is) }, keep)
	return pairs, err
}

// joinPages visits the keys of two pages in order. A nil value stands for a key that is deleted, or that the older page lacks.
func joinPages(older, newer []byte, inNewer func(key, was, is []byte), onlyInOlder func(key, was []byte)) error {
	err := eachInOrder(newer, func(key, is []byte, _ bool) error {
		var was []byte
		for {
			next, value, rest, ok := cutPair(older)
			order := bytes.Compare(next, key)
			if !ok || order > 0 {
				break
			} else if older = rest; order == 0 {
				was = value
			} else {
				onlyInOlder(next, value)
			}
		}
		inNewer(key, was, is)
		return nil
	})
	if err != nil {
		return err
	}
	return EachPair(older, func(key, was []byte) error {
		onlyInOlder(key, was)
		return nil
	})
}
