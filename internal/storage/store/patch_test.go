package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"
)

func TestAPatchTurnsAnyPageIntoAnyOther(t *testing.T) {
	const keys, absent = 6, 3 // any other state of a key is its value's length
	r := rand.New(rand.NewPCG(5, 6))
	draw := func() (page []byte, states [keys]int) {
		for key := range states {
			if states[key] = r.IntN(absent + 1); states[key] != absent {
				page = AppendPair(page, []byte{byte(key)}, make([]byte, states[key]))
			}
		}
		return page, states
	}
	for range 20_000 {
		old, before := draw()
		want, after := draw()
		changes, diffErr := DiffPages(old, want)
		got, patchErr := PatchPage(old, changes)
		err := errors.Join(diffErr, patchErr, EachChange(changes, func(key, _ []byte, _ bool) error {
			if before[key[0]] == after[key[0]] {
				return errors.New("the patch has a key that has not changed")
			}
			return nil
		}))
		if err != nil || !bytes.Equal(got, want) {
			t.Fatalf("%x with the patch %x is %x, not %x: %v", old, changes, got, want, err)
		}
	}
}

func TestAMalformedPageIsNotPatched(t *testing.T) {
	page := AppendPair(AppendPair(nil, []byte("a"), []byte("1")), []byte("b"), []byte("2"))
	for _, pages := range [][2][]byte{{page, page[:len(page)-1]}, {page[:len(page)-1], page}} {
		if _, err := PatchPage(pages[0], pages[1]); !errors.Is(err, ErrBadPage) {
			t.Errorf("%q gave %v", pages, err)
		}
	}
}
