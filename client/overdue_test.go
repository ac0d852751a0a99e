package client

import (
	"fmt"
	"testing"
)

// outlast makes the timeout pass for all calls.
func (d *desk) outlast() {
	l := d.session.client.links[0]
	l.lock()
	defer l.unlock()
	l.now += 2 * d.session.client.cfg.Timeout
	l.sweepAll()
}

// poll makes calls that get no answer within their timeout.
func (d *desk) poll(calls int) {
	for i := range calls {
		d.call("poll")
		d.next(fmt.Sprintf("poll 0/%d/0", i+1))
	}
	d.outlast()
	for range calls {
		d.ended("poll outcome unknown timeout")
	}
}

func TestLongPollsDoNotShutASessionOutOfItsService(t *testing.T) {
	d := newDesk(t, Config{Timeout: waitLimit})
	d.poll(2 * maxOverdue)
	d.call("wake")
	d.next(fmt.Sprintf("wake 0/%d/0", 2*maxOverdue+1))
}

func TestASilentServiceDoesNotFillAClient(t *testing.T) {
	d := newDesk(t, Config{Timeout: waitLimit, MaxInFlight: 2 * maxOverdue})
	d.poll(maxOverdue)
	for range 2 * maxOverdue {
		d.call("more")
		d.outlast()
		d.ended("more refused busy")
	}
	d.session.Go("another", "a", nil, func(Reply, error) {})
	d.next("a 0/1/0")
}
