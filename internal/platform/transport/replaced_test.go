package transport

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
)

// S807: the old machine has nothing to send, so it would not dial and be told then.
func TestAMachineIsToldOfItsReplacementByWhoeverHangsUpOnIt(t *testing.T) {
	a, b := newPair(t, peerOptions{sweep: time.Hour, stretch: 10})
	a.Send(b.id(), grid.Urgent, []byte{1})
	b.next(t)
	eventually(t, "the connection was idle", func() bool {
		l := a.link(linkID{b.id(), grid.Urgent})
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.conn != nil && !l.conn.writing
	})
	successor := b.member
	successor.Generation++
	_ = a.Learn(successor)
	eventually(t, "the old machine heard", func() bool {
		m, _ := b.Find(b.id())
		return m.Generation == successor.Generation
	})
}
