package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"meridian/internal/identity/topology"
	"meridian/internal/protocol/grid"
)

func noise(n int) []byte {
	b := make([]byte, n)
	rand.NewChaCha8([32]byte{byte(n)}).Read(b)
	return b
}

func TestFramesOfEverySizeArriveWholeAndInOrder(t *testing.T) {
	a, b := newPair(t, peerOptions{})
	sizes := []int{
		1, 2, recordBytes - headerBytes, recordBytes - headerBytes + 1, inlineBytes, inlineBytes + 1, 3,
		readBytes, writeBytes + recordBytes - headerBytes, 5 << 20, 4, grid.MaxFrameBytes,
	}
	for _, ends := range [][2]*peer{{a, b}, {b, a}} {
		from, to := ends[0], ends[1]
		for _, size := range sizes {
			from.Send(to.id(), grid.Urgent, noise(size))
		}
		for _, size := range sizes {
			if d := to.next(t); d.from != from.id() || !bytes.Equal(d.frame, noise(size)) {
				t.Fatalf("got %d bytes from %v, want the %d from %v", len(d.frame), d.from, size, from.id())
			}
		}
	}
	if n := a.Stats().Connections; n != 1 {
		t.Errorf("%d connections, want one for both directions", n)
	}
}

func TestAFrameInTwoPartsArrivesAsOne(t *testing.T) {
	a, b := newPair(t, peerOptions{})
	sizes := []int{0, 1, recordBytes - headerBytes - 1, recordBytes, inlineBytes, writeBytes + recordBytes}
	for _, to := range []*peer{b, a} {
		for _, head := range sizes[1:] {
			for _, rest := range sizes {
				frame := noise(head + rest)
				a.SendJoined(to.id(), grid.Urgent, frame[:head], frame[head:])
				if d := to.next(t); !bytes.Equal(d.frame, noise(head+rest)) {
					t.Fatalf("parts of %d and %d bytes have come as %d others", head, rest, len(d.frame))
				}
			}
		}
	}
}

func TestAPeerOnTheSameMachineIsKnownOnceItIsConnected(t *testing.T) {
	a, b := newPair(t, peerOptions{})
	before := a.SharesMachine(b.id())
	a.Send(b.id(), grid.Urgent, noise(1))
	if b.next(t); before || !a.SharesMachine(b.id()) {
		t.Errorf("it was known: %v; it is: %v", before, a.SharesMachine(b.id()))
	}
}

func TestEachSendersFramesKeepTheirOrderBetweenInlineAndQueuedWrites(t *testing.T) {
	const senders, each = 4, 1000
	a, b := newPair(t, peerOptions{})
	var all sync.WaitGroup
	for sender := range senders {
		all.Go(func() {
			for i := range each {
				frame := make([]byte, []int{8, 30_000, 70_000}[min(i%20/18*(1+i%2), 2)])
				binary.BigEndian.PutUint32(frame[1:], uint32(i))
				frame[0] = byte(sender)
				a.Send(b.id(), grid.Urgent, frame)
			}
		})
	}
	all.Wait()
	var next [senders]uint32
	for range senders * each {
		frame := b.next(t).frame
		if got := binary.BigEndian.Uint32(frame[1:]); got != next[frame[0]] {
			t.Fatalf("sender %d: got frame %d, want %d", frame[0], got, next[frame[0]])
		}
		next[frame[0]]++
	}
}

// A dial that is held up for too long does lose its frames, so here that takes as long as any test waits.
func TestCrossedDialsEndInOneConnectionAndLoseNothing(t *testing.T) {
	for range 50 {
		a, b := newPair(t, peerOptions{stretch: int(waitLimit / maxRedial)})
		go a.Send(b.id(), grid.Urgent, []byte("a"))
		b.Send(a.id(), grid.Urgent, []byte("b"))
		a.next(t)
		b.next(t)
		if here, there := a.conn(b, grid.Urgent), b.conn(a, grid.Urgent); here.dialled == there.dialled {
			t.Fatal("the two ends use different connections")
		}
		a.Close()
		b.Close()
	}
}

func TestAStuckReaderBlocksNeitherTheSenderNorTheOtherChannel(t *testing.T) {
	a, b := newPair(t, peerOptions{sweep: time.Hour})
	release := make(chan struct{})
	defer close(release)
	b.receive.Store(new(func(from grid.NodeID, frame []byte) {
		if len(frame) > 100 {
			<-release
		} else {
			b.inbox <- delivery{from, frame}
		}
	}))
	page := noise(inlineBytes)
	eventually(t, "the queue overflowed", func() bool {
		for range 100 {
			a.Send(b.id(), grid.Bulk, page)
		}
		return a.Stats().Dropped > 0
	})
	a.Send(b.id(), grid.Urgent, []byte("urgent"))
	b.next(t)
}

func TestARestartedPeerIsReportedAndFoundAgain(t *testing.T) {
	authority := newAuthority()
	a, b := newPeer(t, authority, 0, peerOptions{}), newPeer(t, authority, 1, peerOptions{})
	a.know(b.member)
	a.reach(t, b, "before")
	b.Close()
	eventually(t, "the loss was reported", func() bool { return a.losses.Load() > 0 })
	b = newPeer(t, authority, 1, peerOptions{})
	a.know(b.member)
	a.reach(t, b, "after")
}

// A connection that died without a word once wedged 191 pairs of groups on the Internet Computer.
func TestASilentlyDeadConnectionIsReplaced(t *testing.T) {
	for _, busy := range []bool{true, false} {
		a, b := newPair(t, peerOptions{sweep: 10 * time.Millisecond})
		relay := newRelay(t, a, b)
		var dead *conn
		for dead == nil { // with sweeps so short, a busy machine can end a sound connection
			a.reach(t, b, "before")
			dead = a.conn(b, grid.Urgent)
		}
		relay.each(func(p *pipe) { p.swallow.Store(true) })
		if !busy {
			eventually(t, "a ping found it dead", func() bool { return a.conn(b, grid.Urgent) != dead && a.losses.Load() > 0 })
		}
		a.reach(t, b, "after")
	}
}

// sweepTogether sweeps both ends by hand, and lets what they send arrive. With no other writer left, a sweep writes its
// own ping or pong, and only the next sweep takes back the flags that are awaited here.
func sweepTogether(t *testing.T, a, b *peer) {
	eventually(t, "the writers had finished", func() bool { return !a.writing(b) && !b.writing(a) })
	for _, ends := range [][2]*peer{{a, b}, {b, a}} {
		from, to := ends[0], ends[1]
		here, there := from.conn(to, grid.Urgent), to.conn(from, grid.Urgent)
		if here == nil || there == nil {
			return
		}
		owed := here.owed.Load()
		from.link(linkID{to.id(), grid.Urgent}).sweep()
		if !here.closed.Load() && (owed || here.asked.Load()) {
			eventually(t, "the ping or pong arrived", there.heard.Load)
		}
		if here.asked.Load() {
			eventually(t, "the ping was read", there.owed.Load)
		}
	}
}

func TestAnIdleConnectionStaysUpAndIsThenClosedQuietly(t *testing.T) {
	a, b := newPair(t, peerOptions{sweep: time.Hour})
	a.Send(b.id(), grid.Urgent, []byte("once"))
	b.next(t)
	for range unusedSweeps - 2 {
		sweepTogether(t, a, b)
	}
	if a.Stats().Connections != 1 {
		t.Fatal("a healthy connection was closed early")
	}
	for range 4 {
		sweepTogether(t, a, b)
	}
	eventually(t, "both ends closed", func() bool { return a.Stats().Connections+b.Stats().Connections == 0 })
	if n := a.losses.Load() + b.losses.Load(); n != 0 {
		t.Errorf("%d losses were reported", n)
	}
	b.reach(t, a, "again")
}

func TestDamageClosesOnlyItsConnection(t *testing.T) {
	spoil := map[string]func(*relay, *conn){
		"a flipped bit":   func(r *relay, _ *conn) { r.each(func(p *pipe) { p.flip.Store(true) }) },
		"a huge length":   func(_ *relay, c *conn) { c.tls.Write([]byte{byte(kindFrame)<<2 | 3, 255, 255, 255}) },
		"an unknown kind": func(_ *relay, c *conn) { c.tls.Write([]byte{255, 0, 0, 0}) },
	}
	for name, spoil := range spoil {
		t.Run(name, func(t *testing.T) {
			a, b := newPair(t, peerOptions{sweep: time.Hour})
			relay := newRelay(t, a, b)
			a.Send(b.id(), grid.Urgent, []byte("before"))
			b.next(t)
			a.know(b.member)
			a.Send(b.id(), grid.Bulk, []byte("before"))
			b.next(t)
			other := a.conn(b, grid.Bulk)

			// A writer would send the damage by itself, and the next frame could then find a new connection.
			eventually(t, "the writer had finished", func() bool { return !a.writing(b) })
			spoil(relay, a.conn(b, grid.Urgent))
			a.Send(b.id(), grid.Urgent, []byte("spoilt"))
			eventually(t, "the loss was reported", func() bool { return b.losses.Load() > 0 })
			if len(b.inbox) > 0 || a.conn(b, grid.Bulk) != other {
				t.Error("the damage spread")
			}
			a.reach(t, b, "after")
		})
	}
}

func TestStrangersAndImpostorsAreRefused(t *testing.T) {
	a, b := newPair(t, peerOptions{})
	garbage := must(net.Dial("tcp", b.member.Address))
	defer garbage.Close()
	garbage.Write(noise(1000))
	io.ReadAll(garbage)

	stranger := newPeer(t, newAuthority(), 0, peerOptions{})
	stranger.know(b.member)
	stranger.Send(b.id(), grid.Urgent, []byte("from another grid"))
	eventually(t, "the stranger failed", func() bool { return stranger.losses.Load() > 0 })

	elsewhere := topology.Member{Node: topology.Name{Group: 5}, Address: b.member.Address, Generation: 1}
	a.know(elsewhere)
	a.Send(elsewhere.ID(), grid.Urgent, []byte("for another group"))
	eventually(t, "the wrong node was found out", func() bool { return a.losses.Load() > 0 })

	if len(b.inbox) > 0 {
		t.Errorf("%q was delivered", (<-b.inbox).frame)
	}
	a.reach(t, b, "unharmed")
}

func TestAcceptingAReplacementCutsOffItsPredecessorThroughoutTheGroup(t *testing.T) {
	authority := newAuthority()
	old, a, b := newPeer(t, authority, 0, peerOptions{}), newPeer(t, authority, 1, peerOptions{}), newPeer(t, authority, 2, peerOptions{})
	old.know(a.member)
	old.know(b.member)
	a.know(b.member)
	old.reach(t, a, "old to a")
	old.reach(t, b, "old to b")
	a.reach(t, b, "a to b")

	fresh := newPeer(t, authority, 0, peerOptions{generation: 2})
	fresh.know(a.member)
	eventually(t, "a accepted the replacement", func() bool { return fresh.Accepted(a.id()) })
	a.reach(t, b, "afterwards")
	if m, _ := b.Find(old.id()); m != must(authority.Vouch(fresh.member)) || b.conn(old, grid.Urgent) != nil {
		t.Fatalf("b has heard from a, and still listens to %+v", m)
	}
	eventually(t, "the old machine was told", func() bool {
		old.Send(b.id(), grid.Urgent, []byte("zombie"))
		return old.replaced(old.member)
	})
	for len(b.inbox) > 0 {
		if string((<-b.inbox).frame) == "zombie" {
			t.Fatal("a frame from the old machine was delivered")
		}
	}
	b.reach(t, fresh, "at the new address")
}

// Members are kept for good, so there must be a bound on what a peer can name.
func TestAPeerCannotNameMembersThatNoGridHas(t *testing.T) {
	a, _ := newPair(t, peerOptions{})
	for _, c := range []struct {
		group        grid.GroupID
		index        uint16
		addressBytes int
		taken        bool
	}{
		{2, grid.MaxReplicas - 1, 259, true}, {grid.Gateways, 100, 20, true},
		{2, grid.MaxReplicas, 20, false}, {2, 0, 60_000, false}, {grid.Gateways, grid.MaxGroups, 20, false},
	} {
		m := topology.Member{Node: topology.Name{Group: c.group, Index: c.index}, Address: string(make([]byte, c.addressBytes)), Generation: 2}
		err := a.hearMembers(new(conn), c.group, new(conn).membersPacket(kindMembers, m).data)
		if _, known := a.Find(m.ID()); known != c.taken || (err == nil) != c.taken {
			t.Errorf("%+v: known: %v, error: %v", c, known, err)
		}
	}
}

func TestACutLosesFramesBothWays(t *testing.T) {
	a, b := newPair(t, peerOptions{})
	a.SetCut(topology.Cut{Groups: []grid.GroupID{grid.Registry}})
	a.Send(b.id(), grid.Urgent, []byte("not cut"))
	b.next(t)

	a.SetCut(topology.Cut{All: true})
	a.Send(b.id(), grid.Urgent, []byte("lost"))
	b.Send(a.id(), grid.Urgent, []byte("lost"))
	// Packets that aren't frames pass a cut, so this one shows when the frame has been dropped.
	marker := topology.Member{Node: topology.Name{Index: 2}, Generation: 2}
	b.Learn(marker)
	eventually(t, "the marker arrived", func() bool { return len(a.Replacements(0)) > 0 })

	a.SetCut(topology.Cut{})
	a.Send(b.id(), grid.Urgent, []byte("healed"))
	b.Send(a.id(), grid.Urgent, []byte("healed"))
	if here, there := a.next(t).frame, b.next(t).frame; string(here) != "healed" || string(there) != "healed" {
		t.Errorf("got %q and %q", here, there)
	}
}

// dryReader has nothing at every second call.
type dryReader struct {
	io.Reader
	dry bool
}

func (r *dryReader) Read(b []byte) (int, error) {
	if r.dry = !r.dry; r.dry {
		return 0, errDry
	}
	return r.Reader.Read(b)
}

func decodeAll(r io.Reader) (encoded []byte) {
	var d decoder
	for {
		switch p, err := d.next(r); {
		case err == nil:
			encoded = append(p.appendHeader(encoded), p.data...)
		case !errors.Is(err, errDry):
			return encoded
		}
	}
}

func FuzzDecoder(f *testing.F) {
	f.Add(append(packet{kind: kindFrame, data: []byte("abc")}.appendHeader(nil), "abc\x14\x00\x00\x00"...))
	f.Add([]byte{255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, stream []byte) {
		whole := decodeAll(bytes.NewReader(stream))
		trickled := decodeAll(&dryReader{Reader: iotest.OneByteReader(bytes.NewReader(stream))})
		if !bytes.HasPrefix(stream, whole) || !bytes.Equal(whole, trickled) {
			t.Fatalf("decoded %x at once, and %x byte by byte", whole, trickled)
		}
	})
}

func FuzzMembers(f *testing.F) {
	c := new(conn)
	f.Add(c.membersPacket(kindMembers, topology.Member{Node: topology.Name{Index: 3}, Address: "host:1", Generation: 2, Signature: "any"}).data)
	f.Fuzz(func(t *testing.T, data []byte) {
		members, _ := c.decodeMembers(7, data)
		if again, err := c.decodeMembers(7, c.membersPacket(kindMembers, members...).data); err != nil || !slices.Equal(members, again) {
			t.Fatalf("%v came back as %v, %v", members, again, err)
		}
	})
}
