package admission

// A Window limits the calls that a gateway has in one service's queue, so that a backlog stays at the gateway.
//
// It is paced by the service's acknowledgements, each of which says how long the queue is in time. There is no limit
// until that is too long. So the window doesn't react to a long round trip or a slow disk, which lengthen no queue.
// A long wait stops all sending, and a short one lets two calls go for the one that was acknowledged.
type Window struct {
	Size int // 0 if there is no limit
	Out  int // calls that have been sent and not acknowledged
}

// Limited reports whether there is a limit.
func (w *Window) Limited() bool { return w.Size > 0 }

// Open reports whether another call may be sent.
func (w *Window) Open() bool { return w.Size == 0 || w.Out < w.Size }

// Shrink is called when the service has too much. The window shrinks to what is still out, but not below least.
func (w *Window) Shrink(least int) {
	if size := max(w.Out, least); w.Size == 0 || size < w.Size {
		w.Size = size
	}
}

// Grow is called for an acknowledgement with a short wait. The limit ends if it holds no call back.
func (w *Window) Grow(held int) {
	if held == 0 {
		w.Size = 0
	} else if w.Size > 0 {
		w.Size++
	}
}

// A Ceiling keeps a queue from growing once it is standing: once its oldest item has waited too long. A queue that is
// draining stays under the ceiling, however long it is, so only lasting overload causes refusals.
//
// The ceiling sinks while the queue is standing, and then stays. If it were lifted, all that is offered would be let
// in until that reached the head of the queue, and refusals would come in waves. Its owner resets it to its zero
// value when the queue is empty.
type Ceiling struct {
	peak  int // the queue's greatest length
	limit int // in parts of an item; 0 until the queue is standing
}

const (
	// parts is the number of items served for which a ceiling sinks by one.
	parts = 16
	// A ceiling begins above the peak by one in marginShare and marginItems, because items come and go in bursts.
	marginShare = 8
	marginItems = 4
)

// Admits reports whether an item may join a queue of this length.
func (c *Ceiling) Admits(length int, standing bool) bool {
	if c.peak = max(c.peak, length); standing && c.limit == 0 {
		c.limit = parts * (c.peak + c.peak/marginShare + marginItems)
	}
	return c.limit == 0 || parts*length < c.limit
}

// Serve is called when an item leaves the queue.
func (c *Ceiling) Serve(standing bool) {
	if standing && c.limit > 1 {
		c.limit--
	}
}
