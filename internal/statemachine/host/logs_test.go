package host

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
)

func (g *bench) logOfA(after uint64) (lines []string, page *control.LogPage) {
	page = g.host.readLog(&control.LogQuestion{Service: uint32(a), Epoch: 1, After: after})
	for _, encoded := range page.Records {
		r := new(control.LogRecord)
		if err := proto.Unmarshal(encoded, r); err != nil {
			g.t.Fatal(err)
		}
		lines = append(lines, string(r.Output)+string(r.Error))
	}
	return lines, page
}

func TestARunThatIsUndoneLeavesNoLine(t *testing.T) {
	g, runs := newBench(t), 0
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		runs++
		h.(sandbox.Logger).Log(&sandbox.Output{Text: fmt.Append(nil, "run ", runs)})
		if err := h.Call([]byte("nowhere"), m.Method, nil, nil, nil, 0); err != sandbox.ErrUnknownAddress {
			return err
		}
		return nil
	}
	g.client(1, g.now, "set")
	g.stream(grid.Registry, (&control.Message{Kind: &control.Message_LookUp{LookUp: 1}}).Encode())
	lines, _ := g.logOfA(0)
	g.expect(lines, "[run 2]")
}

func TestALogSaysThatARestartMayHaveLostLines(t *testing.T) {
	g := newBench(t)
	g.client(1, g.now, "trap")
	lines, read := g.logOfA(0)
	g.expect(fmt.Sprint(lines, read.OpenedAt), "[trap] 0")
	g.restart()
	g.client(2, g.now, "trap")
	lines, page := g.logOfA(0)
	g.expect(fmt.Sprint(lines, page.OpenedAt), fmt.Sprint("[trap] ", read.Through))
	lines, page = g.logOfA(read.Through)
	g.expect(fmt.Sprint(lines, page.OpenedAt), "[trap] 0")
}

func TestPagesOfAnUnorderedTableHaveEachKeyOnce(t *testing.T) {
	all := rand.New(rand.NewPCG(1, 1)).Perm(100)
	for _, limit := range []int{1, 7, 50, 99, 100, 101} {
		var got []int
		for from := 0; from != 0 || got == nil; {
			var page []int
			page, from = lowest(from, limit, slices.Values(all))
			got = append(got, page...)
		}
		if !slices.Equal(got, slices.Sorted(slices.Values(all))) {
			t.Errorf("pages of %d have %v", limit, got)
		}
	}
}

// P823.
func TestARollbackKeepsTheLinesFromBeforeItsCheckpoint(t *testing.T) {
	g := newBench(t)
	g.handler = func(_ sandbox.Host, m *sandbox.Message) error { return errors.New(string(m.Method)) }
	g.client(1, g.now, "kept")
	g.checkpoint()
	g.client(2, g.now, "replaced")
	logs := g.host.Logs()
	if err := g.store.Rewind(); err != nil {
		t.Fatal(err)
	}
	g.open()
	g.host.ResumeLogs(logs)
	g.client(2, g.now, "anew")
	lines, page := g.logOfA(0)
	g.expect(fmt.Sprint(lines, page.OpenedAt, page.Dropped), "[kept anew] 0 false")
}
