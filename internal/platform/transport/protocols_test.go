package transport

import (
	"testing"

	"meridian/internal/protocol/grid"
)

// meet returns a peer of this build, and one that offers other protocols.
func meet(t *testing.T, offered ...string) (ours, other *peer) {
	authority := newAuthority()
	ours, other = newPeer(t, authority, 0, peerOptions{}), newPeer(t, authority, 1, peerOptions{protocols: offered})
	ours.know(other.member)
	other.know(ours.member)
	return ours, other
}

func TestOnlyAnUpgradesFramesPassBetweenFormats(t *testing.T) {
	a, b := meet(t, "meridian-node/99.99", "meridian/99.99", "meridian-upgrade/1")
	for _, pair := range [][2]*peer{{a, b}, {b, a}} {
		from, to := pair[0], pair[1]
		from.reach(t, to, "\xffconnected")
		for _, frame := range []string{"\x11small", "\x11" + string(make([]byte, 2*inlineBytes)), "\xfelast"} {
			from.Send(to.id(), grid.Urgent, []byte(frame))
		}
		for frame := to.next(t).frame; string(frame) != "\xfelast"; frame = to.next(t).frame {
			if string(frame) != "\xffconnected" {
				t.Fatalf("a frame of kind %d has passed", frame[0])
			}
		}
	}
}
