package store

import (
	"bytes"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestPiecesAreWrittenOnceAndGiveTheirRoomBack(t *testing.T) {
	s, err := Open(vfs.NewMem(), "store", smallOptions)
	must(t, err)
	defer s.Close()
	data := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for index, step := range []struct {
		pile Pile
		want map[uint64][]byte
	}{
		{Pile{7, []Piece{{1, data, 0}, {2, data[:10000], 0}, {3, data[:5], 0}}, 1}, map[uint64][]byte{1: data, 2: data[:10000], 3: data[:5]}},
		{Pile{7, []Piece{{2, data[:20000], 10000}, {3, nil, 5}}, 1}, map[uint64][]byte{1: data, 2: data[:20000]}},
		{Pile{7, []Piece{{1, nil, len(data)}}, 2}, map[uint64][]byte{2: data[:20000]}},
		{Pile{7, []Piece{{2, nil, 20000}}, math.MaxUint64}, map[uint64][]byte{}},
	} {
		c := s.Cut(uint64(index+2), [][]byte{bytes.Repeat([]byte{1}, 10)})
		c.Attach([]Pile{step.pile})
		must(t, c.Write())
		s.Finish(c)
		got, err := s.Pieces(7)
		if must(t, err); !reflect.DeepEqual(got, step.want) {
			t.Fatalf("after step %d there are %d pieces, or the wrong ones", index, len(got))
		}
	}
	if runs, err := s.listRuns(spaceRange(pileSpace(7))); len(runs) > 0 || err != nil {
		t.Fatalf("%d tables are left: %v", len(runs), err)
	}
}
