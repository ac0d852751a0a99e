package sandbox

import "fmt"

// A Publisher is a Host that has topics. It may keep them under keys that are longer than MaxKey, and sort after all of a handler's.
type Publisher interface {
	// Publish may refuse with ErrTooLarge.
	Publish(topic, body []byte) error
}

var errNoTopics = fmt.Errorf("%w: this host has no topics", ErrTrap)

// publish costs an effect, and a read and a write of the topic's head. Its bytes pay for the pages that are stored and dropped.
func (p *instance) publish(args []uint64) {
	topic, body := p.input(args), p.input(args[2:])
	if len(topic) > MaxName || len(body) > MaxBody {
		args[0] = codeTooLarge
		return
	}
	h, ok := p.use(priceEffect+p.accessPrice()+p.accessPrice(), len(topic)+pricedCopies*len(body)).(Publisher)
	if !ok {
		p.abort(errNoTopics)
	}
	args[0] = p.codeOf(h.Publish(topic, body))
}

// pricedCopies is how often an event is written: in its topic's head, and then in a page.
const pricedCopies = 2
