package blackbox

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"meridian/client"
)

// goSessions is how many sessions of the Go client call every anchor. There are enough for each gateway to have one.
const goSessions = 6

// probeWithGoClient calls the anchors through the client package, until stop is done. Each session calls all groups,
// so that a gateway which is cut off from one of them still gives it outcomes from the others.
func (r *run) probeWithGoClient(stop context.Context) {
	c, err := client.New(client.Config{Gateways: r.gateways, Token: r.grid.Token(), Timeout: waitLimit})
	if err != nil {
		r.broken(Recovery, "the Go client can't be made: %v", err)
		return
	}
	defer c.Close()
	var all sync.WaitGroup
	for i := range goSessions {
		session := c.NewSession()
		for _, address := range r.byKind[kindAnchor] {
			all.Go(func() {
				name := fmt.Sprint(address, ".go", i)
				for number, rng := uint64(1), r.random(name); sleep(stop, upTo(rng, 2*goSessions*probeGap)); number++ {
					r.callWithGoClient(session, &Call{ID: fmt.Sprint(name, "/", number), Service: address, Method: pick(rng, []string{"note", "peek"}),
						Session: name, Number: number, Alone: true, Client: GoProbe})
				}
			})
		}
	}
	all.Wait()
}

// callWithGoClient records the call as one attempt, since the client hides its resends.
func (r *run) callWithGoClient(session *client.Session, c *Call) {
	reply, err := session.Call(r.alive, c.Service, c.Method, r.beginGoCall(c))
	r.endGoCall(c, reply, err)
}

// beginGoCall enters a call in the record, and returns its body.
func (r *run) beginGoCall(c *Call) []byte {
	c.Attempts = []Attempt{{Sent: r.now(), Result: Doubt}}
	r.keep(c)
	return []byte(c.ID + " 0 " + c.Args)
}

func (r *run) endGoCall(c *Call, reply client.Reply, err error) {
	a := Attempt{Result: Reply, Body: string(reply.Body), Group: uint32(reply.Group), Epoch: reply.Epoch}
	if e, ok := errors.AsType[*client.Error](err); ok {
		a = Attempt{Result: errorRules[e.Code].result, Code: e.Code, Body: e.Detail, Group: uint32(e.Group), Epoch: e.Epoch}
		if errors.Is(err, client.ErrRefused) {
			a.Result = Refusal
		} else if a.Result == "" || a.Result == Refusal {
			a.Result = Doubt
		}
	} else if err != nil {
		a = Attempt{Result: Garbled, Body: err.Error()}
	}
	a.Sent, a.Ended = c.sent(), r.now()
	r.write(func(*Record) { c.Attempts[0] = a })
}
