package executor

import (
	"fmt"
	"math"

	"meridian/internal/protocol/events"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/topics"
)

// A Publisher is the sandbox.Host that an executor gives its program. An instance's scope publishes through it.
type Publisher interface {
	Origin() uint64 // see topics.Lives
	// PublishIn is Publish for a part of the service's keys, whose writes come back to the same transaction.
	PublishIn(part topics.Store, destroyed uint64, topic, body []byte) error
}

func (t *transaction) Origin() uint64 { return t.rules.Origin() }

func (t *transaction) Publish(topic, body []byte) error { return t.PublishIn(t, 0, topic, body) }

// PublishIn counts the event toward MaxEffectBytes, and not the pages that are rewritten for it. Fuel bounds those.
func (t *transaction) PublishIn(part topics.Store, destroyed uint64, topic, body []byte) error {
	if len(topic) > grid.MaxTopicBytes || len(body) > events.MaxBodyBytes {
		return sandbox.ErrTooLarge
	} else if err := grid.CheckTopic(topic); err != nil {
		return fmt.Errorf("%w: %w", sandbox.ErrTrap, err)
	}
	counted := t.effects.Bytes + len(topic) + len(body)
	if t.limits.MaxEffectBytes.Exceeded(counted) {
		return ErrTooMuch
	}
	t.effects.Bytes = math.MinInt32
	err := t.topic.Publish(part, topic, body, topics.Lives{Origin: t.Origin(), Destroyed: destroyed}, t.topicLimits)
	t.effects.Bytes = counted
	t.rules.Published(topic)
	return err
}
