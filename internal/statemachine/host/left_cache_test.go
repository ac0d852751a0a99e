package host

import (
	"fmt"
	"testing"

	"meridian/internal/protocol/control"
	"meridian/internal/storage/store"
)

func TestAServiceThatHasLeftGivesUpItsRoomInTheCache(t *testing.T) {
	g := newBench(t)
	g.freezeA()
	st, space := g.host.env.Store, g.host.rows[a].service.space
	var page []byte
	var puts []store.Put
	for n := range 800 {
		key := fmt.Append(nil, "D", n)
		page, puts = store.AppendPair(page, key, make([]byte, 1000)), append(puts, store.Put{Key: store.Key{Space: space, Name: key}})
	}
	st.Warm(space, page)
	g.checkpoint()
	g.rows(&control.Row{Service: uint32(a), Address: "a", Owner: 1, Epoch: 2, Move: 1})
	for st.MayHaveUnused() {
		st.SweepUnused()
	}
	st.PutAll(puts)
	for _, put := range puts {
		if put.Missed {
			return
		}
	}
	t.Error("all of its keys are still cached")
}
