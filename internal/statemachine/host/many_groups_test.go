package host

import (
	"fmt"
	"testing"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
)

func TestAGroupThatAcknowledgesMayBeSentMoreThanAnEqualPart(t *testing.T) {
	const groups, calls = 140, 64
	g := newBench(t)
	for group := range uint32(groups - 2) {
		g.rows(&control.Row{Service: 4 + group, Address: fmt.Sprint("other", group), Owner: 2 + group, Epoch: 1})
	}
	var number uint64
	spray := func() (accepted int) {
		g.handler = func(h sandbox.Host, _ *sandbox.Message) error {
			for accepted = 0; accepted < calls && h.Call([]byte("far"), []byte("set"), make([]byte, 32<<10), nil, nil, 0) == nil; {
				accepted++
			}
			return nil
		}
		number++
		g.client(number, g.now, "spray")
		return accepted
	}
	part := spray()
	g.acknowledgeAll(1)
	g.restart()
	withCredit := spray()
	g.acknowledgeAll(1)
	g.wait(defaults.Host.CreditTTL.Get())
	if later := spray(); part == 0 || part >= calls || withCredit != calls || later != part {
		t.Errorf("of %d calls, %d were accepted at first, %d after an acknowledgement, and %d long after one", calls, part, withCredit, later)
	}
}

func TestServicesMayLeaveWhileTheyAreListed(t *testing.T) {
	h := &Host{replicated: replicated{rows: make([]row, 10)}}
	for _, id := range []grid.ServiceID{7, 2, 9, 4, 5} {
		h.setService(id, &service{id: id})
	}
	var listed []grid.ServiceID
	for s := range h.services {
		if listed = append(listed, s.id); s.id == 4 {
			h.setService(2, nil)
			h.setService(4, nil)
			h.setService(7, nil)
		}
	}
	if got := fmt.Sprint(listed); got != "[2 4 5 9]" {
		t.Errorf("listed %s", got)
	}
}
