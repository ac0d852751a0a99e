//go:build slow

package e2e

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
)

// K52.
func TestARefusedCommandShowsNoSignature(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	reach, nodes := u.provisionOnLoopback(3)
	gateway, err := url.Parse(strings.Fields(reach)[1])
	u.must(err)
	var signatures atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost { // such as a try at HTTP/2
			http.Error(w, "", http.StatusBadRequest)
			return
		}
		body, _ := io.ReadAll(r.Body)
		retire, replace := new(apiv1.RetireGroupRequest), new(apiv1.SetReplicaRequest)
		switch r.Body = io.NopCloser(bytes.NewReader(body)); r.URL.Path {
		case apiv1connect.GridRetireGroupProcedure:
			proto.Unmarshal(body, retire)
		case apiv1connect.GridSetReplicaProcedure:
			proto.Unmarshal(body, replace)
		}
		if len(retire.Signature)+len(replace.Replica.GetSignature()) > 0 {
			signatures.Add(1)
		}
		httputil.NewSingleHostReverseProxy(gateway).ServeHTTP(w, r)
	}))
	defer proxy.Close()
	through := " --dir grid" + strings.Replace(reach, gateway.String(), proxy.URL, 1)

	u.fails("retire 0"+through, "meridian drain 0")
	u.fails("retire 0 --dead"+through, "is not down")
	u.kill(nodes["0-1"])
	u.fails("replace 0/2"+through, "other replicas of group 0 are ready")
	if n := signatures.Load(); n != 0 {
		t.Fatalf("the refused commands have sent %d signatures", n)
	}
	if u.run("replace 0/1%s", through); signatures.Load() != 1 {
		t.Errorf("a replacement has sent %d signatures", signatures.Load())
	}
}
