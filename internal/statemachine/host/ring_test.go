package host

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

func TestABurstIsServedAheadOfThousandsWithABacklog(t *testing.T) {
	const offenders, first, burst = 2000, 10, 300
	g := newBench(t)
	hash := sha256.Sum256([]byte("code"))
	var rows []*control.Row
	var calls [][]byte
	for id := range grid.ServiceID(offenders) {
		rows = append(rows, &control.Row{Service: uint32(first + id), Address: fmt.Sprint("s", id), Epoch: 1, Module: hash[:]})
		for n := range uint64(20) {
			calls = append(calls, call(first+id, n+1, n, "slow"))
		}
	}
	g.rows(rows...)
	g.stream(1, calls...)
	for range offenders {
		g.wait(time.Millisecond)
	}
	g.calls(burst, inOneSession)
	g.restart()
	for range 10 {
		g.wait(time.Millisecond)
	}
	g.expect(len(g.answers), fmt.Sprint(burst))
}
