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
