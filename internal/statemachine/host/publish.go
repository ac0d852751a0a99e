package host

import (
	"meridian/internal/protocol/events"
	"meridian/internal/statemachine/host/topics"
	"meridian/internal/statemachine/machine"
)

// A service's events are among its own keys: see package topics. The host adds only their origin, and the headlines from which
// gateways learn what to read. Whatever could end or interrupt a subscription makes a headline too: a freeze, and any change of a row.

// Origin implements executor.Rules.
func (t *handler) Origin() uint64 { return t.service.origin() }

// Published implements executor.Rules. The handler may yet fail.
func (t *handler) Published(topic []byte) {
	w := t.service.shard
	w.headlines = append(w.headlines, events.OfTopic(t.message.Self, topic))
}

// origin is for topics.Lives. A restore or a revival begins another series of eras, and an import begins its tickets at random.
// It does no harm if this changes at other times too.
func (s *service) origin() uint64 {
	const half = 32
	series, tickets := uint64(s.shard.env.EraSeries(s.id)), s.lastTicket>>half
	if series == 0 && tickets == 0 {
		return 0
	}
	return machine.Mix(machine.Mix(0, series), tickets)>>half | 1<<half
}

// announce has the gateways read all topics of a service again.
func (h *Host) announce(s *service) { h.news.Add(h.env.Index, events.OfAll(h.rows[s.id].Address)) }

func (h *Host) keepHeadlines(w *shard) {
	for _, headline := range w.headlines {
		h.news.Add(h.env.Index, headline)
	}
	w.headlines = w.headlines[:0]
}

// News may be used between entries.
func (h *Host) News() *topics.News { return &h.news }
