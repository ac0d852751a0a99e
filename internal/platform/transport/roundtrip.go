package transport

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian/internal/protocol/grid"
)

// Round trips are measured without a system call or a wake-up of their own. At most once in a sweep, a ping with the time
// goes in the same write as a frame. The peer returns that time in its next write, and adds how long it has held it.

const (
	keptSamples = 16
	stampBytes  = 8
)

var born = time.Now()

func clock() time.Duration { return time.Since(born) }

// roundTrips has the latest samples for one peer, of all channels. The least is the one that waited least in queues.
type roundTrips struct {
	least atomic.Int64

	mu      sync.Mutex
	samples [keptSamples]time.Duration
	count   int
}

func (r *roundTrips) add(sample time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.samples[r.count%keptSamples] = sample
	r.count++
	r.least.Store(int64(slices.Min(r.samples[:min(r.count, keptSamples)])))
}

// onPong takes a sample, if the pong has one.
func (r *roundTrips) onPong(data []byte) {
	if sentAt, ok := readStamp(data); ok && sentAt > 0 && sentAt < clock() {
		r.add(clock() - sentAt)
	}
}

// RoundTrip serves world.World.
func (t *Transport) RoundTrip(peer grid.NodeID) time.Duration {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if r := t.roundTrips[peer]; r != nil {
		return time.Duration(r.least.Load())
	}
	return 0
}

func (c *conn) onPing(data []byte) {
	if sentAt, ok := readStamp(data); ok {
		c.echo.Store(new(sentAt - clock()))
	}
}

// encryptStamps puts the ping and the pong that are due, if any, ahead of a packet.
func (c *conn) encryptStamps(next packet) error {
	if c.echo.Load() != nil {
		if err := c.encrypt(stamped(kindPong, *c.echo.Swap(nil)+clock())); err != nil {
			return err
		}
	}
	if next.kind == kindFrame && !c.timed.Load() {
		c.timed.Store(true)
		return c.encrypt(stamped(kindPing, clock()))
	}
	return nil
}

func stamped(k kind, at time.Duration) packet {
	return packet{kind: k, data: binary.BigEndian.AppendUint64(nil, uint64(at))}
}

func readStamp(data []byte) (at time.Duration, ok bool) {
	if len(data) != stampBytes {
		return 0, false
	}
	return time.Duration(binary.BigEndian.Uint64(data)), true
}
