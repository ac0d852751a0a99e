package store

import (
	"bytes"
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/testing/crashfs"
)

func TestARestoreChangesItsSenderOnlyWhereTheSendersAgree(t *testing.T) {
	const same, own = 3, 4
	for name, c := range map[string]struct{ cursor, want []byte }{
		"at the start":          {nil, nil},
		"in the saved state":    {[]byte{tagSaved, 0, 0, 0, 1}, nil},
		"in an identical space": {appendDataKey(nil, same, []byte("k")), appendDataKey(nil, same, []byte("k"))},
		"in another space":      {appendDataKey(nil, own, []byte("k")), arrivalKey(own)},
		"at that one's start":   {arrivalKey(own), arrivalKey(own)},
	} {
		if got := ResumeKey(c.cursor, func(sp SpaceID) bool { return sp == same }); !bytes.Equal(got, c.want) {
			t.Errorf("%s: it goes on from %x, want %x", name, got, c.want)
		}
	}
}

func TestARewoundRestoreKeepsNothingOfItsFirstSendersSpace(t *testing.T) {
	withCopyOf := func(source *Store) *Store { // only copies differ between senders
		s := openSmall(t, vfs.NewMem())
		fetch(t, s, 1, source)
		checkpoint(t, s, 20)
		return s
	}
	first, err := withCopyOf(sourceStore(t)).Pin()
	must(t, err)
	small := openSmall(t, vfs.NewMem())
	small.Put(1, []byte("only"), []byte("here"))
	checkpoint(t, small, 20)
	other := withCopyOf(small)
	second, err := other.Pin()
	must(t, err)

	fs := crashfs.New()
	in, err := openSmall(t, fs).Restore(ImageID{Pin: 1})
	must(t, err)
	for bytes.Compare(in.Progress().Next, appendDataKey(nil, 1, []byte("15"))) < 0 {
		must(t, pump(in, 1, func(from []byte) (Page, error) { return first.ReadPage(from, 100) }))
	}
	must(t, in.ContinueWith(ImageID{Pin: 2}, ResumeKey(in.Progress().Next, func(SpaceID) bool { return false })))
	in.Close()

	s := openSmall(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	id, _ := s.Restoring()
	in, err = s.Restore(id)
	must(t, err)
	must(t, pump(in, -1, func(from []byte) (Page, error) { return second.ReadPage(from, 100) }))
	if got := readAll(t, space(s, 1)); id.Pin != 2 || !maps.Equal(got, readAll(t, space(other, 1))) {
		t.Fatalf("restore %d ended with %d pairs in the space, want only the second sender's", id.Pin, len(got))
	}
}
