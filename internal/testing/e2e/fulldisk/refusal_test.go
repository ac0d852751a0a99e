package fulldisk

import (
	"strings"
	"testing"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/node/localgrid"
	"meridian/internal/sandbox/guestbuild"
)

// The debit makes the balance shorter, which full disks allow. So it is the call to the other bank that is refused.
func TestACallThatFullDisksRefuseSaysSo(t *testing.T) {
	f := start(t, "filler")
	code, err := guestbuild.Dir(t.Context(), "../../../../examples/bank")
	f.must(err)
	_, err = f.client.Grid().Deploy(t.Context(), connect.NewRequest(&apiv1.DeployRequest{Module: &apiv1.Module{Code: code}, Services: []*apiv1.NewService{
		{Address: "east", Group: new(uint32(0))}, {Address: "west", Group: new(uint32(1))},
	}}))
	f.must(err)
	for _, bank := range []string{"east", "west"} {
		_, err = f.client.Call(t.Context(), bank, "deposit", []byte("ann 1000"))
		f.must(err)
	}
	f.each(0, func(n *localgrid.Node) error { return n.FillDisk(0) })
	f.awaitStatus("only read and delete")
	_, err = f.client.Call(t.Context(), "east", "transfer", []byte("ann 1 west ann"))
	if err == nil || !strings.Contains(err.Error(), "disks are full") {
		t.Errorf("the transfer got: %v", err)
	}
}
