package sim

import "meridian/internal/protocol/grid"

// secret gives the registry a key for deeds, so that the groups check who speaks for a service.
func (m *member) secret() []byte {
	if m.id.Group != grid.Registry {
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
