package host

import (
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// L2200. The heir's clock was slow when it took the service over, so the lost call's stamp is later than anything that it showed then.
func TestAStandInRejectsOnlyCallsWithItsOwnEras(t *testing.T) {
	g := newBench(t)
	g.rows(&control.Row{Service: uint32(far), Address: "far", Owner: 1, Epoch: 1, Deleted: true})
	g.rows(&control.Row{Service: uint32(far), Address: "far", Owner: 0, Epoch: 2, Deleted: true})
	g.wait(3 * time.Minute)
	send := func(session uint64, era grid.Era) grid.Answer {
		c := grid.ClientCall{To: far, Epoch: 2, Session: grid.SessionID{session}, Number: 1, FirstSent: g.now, Era: era, Method: []byte("transfer")}
		g.answers = nil
		g.host.Deliver(c.Append(nil))
		g.wait(time.Millisecond)
		return g.answers[0]
	}
	lostServicesEra := g.host.rows[a].service.presentEra()
	for session, era := range []grid.Era{0, lostServicesEra} {
		if answer := send(uint64(session+1), era); answer.Status != grid.Expired {
			t.Errorf("a resend with the era %d is told %d: %s", era, answer.Status, answer.Body)
		}
	}
	if answer := send(3, g.host.rows[far].service.presentEra()); answer.Status != grid.Rejected {
		t.Errorf("a fresh call is told %d: %s", answer.Status, answer.Body)
	}
}
