package blackbox

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"meridian/client"
)

// toil is the work of one call of a flood, in steps.
const toil = "3000000"

// overload offers two services more than they can run, directly and through two others, from the Go client and over HTTP. They
// move meanwhile, and leaders and gateways fail, so that calls in doubt are resent to gateways which are refusing. The
// ledgers then show whether a refused call ran, or one passed another.
func overload(t *target) {
	services := t.deployCrowd(4, t, t, t, t.next())
	if services == nil {
		return
	}
	scripts := []func(*rand.Rand) (string, string){always("toil", toil), always("toil", toil),
		always("relay", services[0]+" 1 toil "+toil), always("relay", services[1]+" 2 toil "+toil)}
	c, err := client.New(client.Config{Gateways: t.gateways, Token: t.grid.Token(), Timeout: waitLimit})
	if !t.holds(err == nil, Recovery, "the Go client can't be made: %v", err) {
		return
	}
	f := &flood{target: t}
	stop, cancel := context.WithCancel(t.alive)
	for i, address := range services {
		t.startLoad(load{service: address, window: 16, gap: 5 * probeGap, tricky: true, script: scripts[i]})
		for range t.gateways {
			f.calls.Go(func() { f.pour(stop, c.NewSession(), address, scripts[i]) })
		}
	}
	refusing := func() bool { return f.refused.Load() > 0 }
	t.holds(t.await(t.limit(healingLimit), refusing), Limits, "no call of a flood was refused as overloaded")
	t.amid([]string{"kill-leader", "pause-leader", "cut-leader", "strand-leader", "slow-some"}, func() bool {
		t.orderMove(pick(t.rng, services), pick(t.rng, []*target{t, t.next()}).id)
		return sleep(t.alive, time.Second)
	})
	cancel()
	t.clients.Go(func() {
		f.calls.Wait()
		c.Close()
		t.logf("%s:   of the flood's %d calls, %d were refused", t.name, f.made.Load(), f.refused.Load())
	})
}

// A flood is calls of the Go client that don't wait for each other.
type flood struct {
	*target
	calls         sync.WaitGroup
	made, refused atomic.Int64
}

// pour makes calls until stop is done. Its pace rises until some call of the flood has been refused, so it fits any machine.
func (f *flood) pour(stop context.Context, session *client.Session, address string, script func(*rand.Rand) (string, string)) {
	name := fmt.Sprint(address, ".flood", f.asked.Add(1))
	rng, number := f.random(name), uint64(0)
	for burst := 1.0; sleep(stop, upTo(rng, 400*time.Millisecond)); {
		if f.refused.Load() == 0 {
			burst = min(1.1*burst, 500)
		}
		for range int(burst) {
			number++
			c := &Call{ID: fmt.Sprint(name, "/", number), Service: address, Session: name, Number: number, Client: GoFlood}
			c.Method, c.Args = script(rng)
			f.made.Add(1)
			f.calls.Add(1)
			session.Go(address, c.Method, f.beginGoCall(c), func(reply client.Reply, err error) {
				if f.endGoCall(c, reply, err); c.shed() {
					f.refused.Add(1)
				}
				f.calls.Done()
			})
		}
	}
}
