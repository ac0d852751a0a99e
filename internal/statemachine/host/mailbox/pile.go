package mailbox

// A Pile holds messages that wait outside any mailbox, for news from the registry.
type Pile struct {
	Messages [][]byte
	Bytes    int // their Charge
}

// Add puts a message behind the others.
func (p *Pile) Add(message []byte) {
	p.Messages, p.Bytes = append(p.Messages, message), p.Bytes+Charge(message)
}
