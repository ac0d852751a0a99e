package sdktest

import (
	"fmt"
	"slices"
	"strings"

	"meridian/sdk"
)

// Published returns the events of a topic, oldest first. Unlike a real grid, it keeps all of them until their instance is destroyed.
func (g *Grid) Published(address, topic string) []string {
	if s := g.services[address]; s != nil {
		return slices.Clone(s.topics[topic])
	}
	return nil
}

func (h *handling) Publish(topic string, body []byte) error {
	if len(topic) > maxTopic || len(body) > maxEvent {
		return sdk.ErrTooLarge
	}
	if !instanceKey.MatchString(topic) || strings.Trim(topic, ".") == "" {
		h.trap(fmt.Sprintf("%q is not a topic: use up to %d letters, digits and . _ - : only", topic, maxTopic))
	}
	if h.effectBytes += len(topic) + len(body); h.effectBytes > maxEffectBytes {
		h.stop(stopped{errTooMuch})
	}
	h.topics[topic] = append(h.topics[topic], string(body)) // beyond the length that a failure would leave
	return nil
}

// exists reports whether an instance has stored or published anything.
func (s *state) exists() bool { return len(s.store)+len(s.topics) > 0 }
