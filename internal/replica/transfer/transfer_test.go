package transfer

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"meridian/internal/protocol/grid"
	"meridian/internal/storage/store"
)

func TestAPageWithAnyBitFlippedIsRefused(t *testing.T) {
	content := (&page{nonce: 5, image: store.ImageID{Pin: 9}, Page: store.Page{Next: []byte("k"), Pairs: []byte("some pairs")}}).frame()[1:]
	if _, err := decodePage(content); err != nil {
		t.Fatal(err)
	}
	for bit := range 8 * len(content) {
		damaged := bytes.Clone(content)
		damaged[bit/8] ^= 1 << (bit % 8)
		if _, err := decodePage(damaged); err == nil {
			t.Errorf("bit %d went unnoticed", bit)
		}
	}
}

func TestAReplicaWithNoStateToGiveKeepsNobodyWaiting(t *testing.T) {
	for lacking, want := range map[bool]verdict{false: soon, true: busy} {
		asked := false
		s := &Server{NeedWitnesses: func() {}, NeedCheckpoint: func(uint64) { asked = true }}
		s.Stock(Shelf{Checkpoint: 4, Lacking: lacking})
		if got := s.serveStore(&fetch{atLeast: 5, unshared: true}, s.stocked()).verdict; got != want || asked == lacking {
			t.Errorf("lacking: %v; its verdict is %d, want %d; it asked for a checkpoint: %v", lacking, got, want, asked)
		}
	}
}

func FuzzFrames(f *testing.F) {
	f.Add((&page{nonce: 5, verdict: soon}).frame()[1:])
	f.Add((&fetch{nonce: 5, move: 3, maxBytes: 1 << 30, from: []byte("k")}).frame()[1:])
	f.Fuzz(func(t *testing.T, content []byte) {
		if p, err := decodePage(content); err == nil && len(p.Next) == 0 && p.Next != nil {
			t.Error("the end of a copy must be nil")
		}
		if f, err := decodeFetch(content); err == nil && (f.maxBytes < 0 || f.maxBytes > maxPageBytes) {
			t.Errorf("a fetch may ask for %d bytes", f.maxBytes)
		}
	})
}

// A recordingWorld keeps the pages that a server sends.
type recordingWorld struct {
	stillWorld
	pages []page
}

func (w *recordingWorld) Send(_ grid.NodeID, _ grid.Channel, frame []byte) {
	p, _ := decodePage(frame[1:])
	w.pages = append(w.pages, p)
}

func TestASenderSendsEachPageOfAWindowOnce(t *testing.T) {
	const keys = "abcdef" // one in each page
	serve := func(f *fetch, _ Shelf) (p page) {
		if i := strings.Index(keys, string(f.from)) + 1; i < len(keys) {
			p.Next = []byte(keys[i : i+1])
		}
		return p
	}
	w := new(recordingWorld)
	s := &Server{World: w, Budget: newAccount()}
	for _, step := range []struct {
		what  string
		fetch fetch
		want  string // each page's number and first key
	}{
		{"the first fetch", fetch{nonce: 1, pages: 1}, "0"},
		{"the same again", fetch{nonce: 1, pages: 1}, ""},
		{"room for two", fetch{nonce: 1, first: 1, pages: 2, from: []byte("b")}, "1b2c"},
		{"room for one more", fetch{nonce: 1, first: 2, pages: 2, from: []byte("c")}, "3d"},
		{"an old fetch", fetch{nonce: 1, first: 1, pages: 2, from: []byte("b")}, ""},
		{"a window that the sender doesn't know", fetch{nonce: 3, first: 7, pages: 9, from: []byte("e")}, "7e8f"},
		{"more after the end", fetch{nonce: 3, first: 8, pages: 9, from: []byte("f")}, ""},
	} {
		w.pages = nil
		s.sendPages(grid.NodeID{}, step.fetch, serve)
		got := ""
		for _, p := range w.pages {
			got += fmt.Sprint(p.number, string(p.from))
		}
		if got != step.want {
			t.Errorf("%s: it sent %q, want %q", step.what, got, step.want)
		}
	}
}
