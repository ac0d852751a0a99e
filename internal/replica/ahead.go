package replica

import (
	"bytes"

	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/machine"
)

// A group with full disks leaves slices in their stream, and gets its space back by giving services away. So what it must hear
// from their destination can't wait behind those slices. It is repeated in the polls.
type ahead struct {
	steps   []stepAhead
	scanned uint64 // the number of the last slice that has been searched for them
	logged  []byte // the last that the peer has sent, if it is in our log
}

type stepAhead struct {
	slice   uint64
	message []byte
}

// maxStepsAhead is far more than the moves that are under way have. Older steps are of moves that have ended.
const maxStepsAhead = 1024

func (k *link) gatherAhead() (messages []byte) {
	for k.scanned = max(k.scanned, k.acked); k.scanned < k.acked+uint64(len(k.slices)); k.scanned++ {
		for message := range machine.EachAhead(k.slices[k.scanned-k.acked].Data) {
			k.steps = append(k.steps, stepAhead{k.scanned + 1, bytes.Clone(message)})
		}
	}
	for len(k.steps) > maxStepsAhead || len(k.steps) > 0 && k.steps[0].slice <= k.acked {
		k.steps = k.steps[1:]
	}
	for _, step := range k.steps {
		messages = wire.Bytes(messages, step.message)
	}
	return messages
}

func (c *streamSender) takeAhead(k *link, messages []byte) {
	if len(messages) == 0 || k.refused == (need{}) || bytes.Equal(messages, k.logged) {
		return
	}
	if c.l.add(len(messages), func(in machine.Inputs) machine.Inputs { return in.Ahead(k.group, messages) }) {
		c.r.cfg.Event("a move's step went ahead of its stream")
		k.logged, c.l.proposer.urgent = bytes.Clone(messages), true
	}
}
