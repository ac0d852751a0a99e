package sandbox

// OutsideAddress is the callee of every request to a web server. No service can have it.
const OutsideAddress = "(outside)"

var outsideAddress = []byte(OutsideAddress)

func (p *instance) fetch(args []uint64) {
	head, body, onOutcome, context := p.input(args), p.input(args[2:]), p.input(args[4:]), p.input(args[6:])
	if max(len(head), len(body)) > MaxBody || len(onOutcome) > MaxName || len(context) > MaxContext {
		args[0] = codeTooLarge
		return
	}
	h := p.use(priceEffect, len(head)+len(body)+len(onOutcome)+len(context))
	args[0] = p.codeOf(h.Call(outsideAddress, head, body, onOutcome, context, 0))
}

func (p *instance) response(args []uint64) {
	p.use(0, 0)
	head := p.message.Response
	if b, ok := p.offer(args, len(head)); ok {
		copy(b, head)
	}
	args[0] = uint64(len(head))
}
