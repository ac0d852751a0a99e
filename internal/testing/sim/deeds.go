package sim

import (
	"fmt"

	"meridian/internal/protocol/grid"
)

// secret gives the registry a key for deeds, so that the groups check who speaks for a service.
func (m *member) secret() []byte {
	if m.s.web != nil && m.id.Group != grid.Registry { // for the keys of requests
		return fmt.Append(nil, m.s.Rand.Uint64())
	} else if m.id.Group != grid.Registry {
		return nil
	}
	return []byte{byte(m.id.Index)}
}

// checkNothingForged takes an event. No simulated group forges a message.
func (m *member) checkNothingForged(event string) {
	if event == "forged message dropped" {
		m.s.fail("replica %v has dropped a true message as forged", m.id)
	}
}
