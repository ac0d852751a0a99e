//go:build slow

package hostile

import (
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/node/localgrid"
	"meridian/internal/sandbox/wasm"
)

// A module's initialisation has five times a handler's fuel, and nothing can interrupt it. So a garbage collection that
// begins meanwhile stops the whole process. The gateway has it run to check the module, and each replica runs it
// whenever it loads the module. Refusing the module would be right. Its service is never called.
var initialisations = []struct {
	name string
	work wasm.Code
}{{"control", spin(lapsOfAStart)}, {"dependent loads that are paid for", chase(paidLapsOfAStart)}, {"dependent loads", chase(lapsOfAStart)}}

// keepBusy sends a service enough for its gateway and its replicas to collect their garbage now and then.
func (r *trial) keepBusy(address string) {
	r.loads.Go(func() {
		for ; r.load.Err() == nil; time.Sleep(10 * time.Millisecond) {
			r.operator.Call(r.load, address, "count", padded(64<<10))
		}
	})
}

// The service "far" is on another group, so only the gateway can make it wait.
func TestAModuleThatIsSlowToInitialiseDoesNotStopAGateway(t *testing.T) {
	for _, c := range initialisations {
		t.Run(c.name, func(t *testing.T) {
			r := besiege(t)
			far := r.probe("far")
			r.keepBusy("far")
			t.Log("the deployment:", r.deployCode(bareModule(ringBytes, "t", slices.Concat(linkRing, c.work), nil), r.addOffenders(1)))
			_, err := r.operator.Call(r.Context(), "far", "count", nil)
			r.must(err)
			r.judge(far, "on another group")
		})
	}
}

// A replica that starts loads its modules, also those that no service has any more.
func TestADeletedServicesModuleDoesNotHoldUpARestart(t *testing.T) {
	for _, c := range initialisations {
		t.Run(c.name, func(t *testing.T) {
			r := besiege(t)
			// The client may lose its patience with the gateway, so it asks twice.
			code, services := bareModule(ringBytes, "t", slices.Concat(linkRing, c.work), nil), r.addOffenders(1)
			began := time.Now()
			for attempt := 0; attempt < 2; attempt++ {
				err := r.deployCode(code, services)
				if t.Logf("the deployment, after %.0f s: %v", time.Since(began).Seconds(), err); err == nil {
					break
				}
			}
			_, err := r.operator.Grid().Delete(r.Context(), connect.NewRequest(&apiv1.DeleteRequest{Address: r.offenders[0]}))
			t.Log("the deletion:", err)
			r.each(0, (*localgrid.Node).Stop)
			r.each(0, (*localgrid.Node).Restart)
			calm := r.probe("calm")
			r.keepBusy("calm")
			time.Sleep(10 * time.Second)
			_, err = r.operator.Call(r.Context(), "calm", "count", nil)
			r.must(err)
			if longest, text := calm.take(); longest > 3*time.Second+toleratedWait {
				t.Error("after the restart:", text)
			} else {
				t.Log("after the restart:", text)
			}
		})
	}
}
