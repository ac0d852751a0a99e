package control

// A busy leader keeps a gap between its entries, and between its frames to other groups. What can't wait gets an entry and a frame
// of its own. A move has a dozen steps, so an order would multiply a leader's entries. But its callers wait only for those of the freeze.

// CanWait reports whether a message is a step of a move during which its service runs.
func (m *Message) CanWait() bool {
	switch kind := m.Kind.(type) {
	case *Message_Begin, *Message_Begun, *Message_Expect, *Message_Ready, *Message_Mirror,
		*Message_Left, *Message_Settled, *Message_Release, *Message_Slowdown:
		return true
	case *Message_Progress:
		return kind.Progress.GetStage() != Progress_FROZEN
	}
	return false
}

// CanWait reports whether a leader's news, which may be nil, is only of such steps.
func (o *Observations) CanWait() bool {
	return o == nil || !o.MayFreeze && len(o.Invalid)+len(o.Compiled)+len(o.Uncompiled) == 0 && o.Disk == nil && !o.PinImage
}
