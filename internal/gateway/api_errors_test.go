package gateway

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/internal/identity/token"
)

// P973.
func TestAVeryLargeCallOfTheAPIIsARefusal(t *testing.T) {
	g := newTestGrid(t)
	gateway, transport := g.open(0, Config{}), &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	for name, option := range map[string]connect.ClientOption{"gRPC": connect.WithGRPC(), "gRPC-Web": connect.WithGRPCWeb(), "JSON": connect.WithProtoJSON()} {
		request := connect.NewRequest(&apiv1.CallRequest{Address: "s", Method: "add", Body: make([]byte, 2*smallRequestBytes)})
		request.Header().Set("Authorization", "Bearer "+g.token(token.Claims{Role: token.Call}))
		_, err := apiv1connect.NewGridClient(&http.Client{Transport: transport}, gateway.url, option).Call(t.Context(), request)
		if failure, ok := errors.AsType[*connect.Error](err); !ok || failure.Meta().Get("Meridian-Code") != "too_large" {
			t.Error(name, err)
		}
	}
}

// P974.
func TestARequestThatAHandoverInterruptsIsUnavailable(t *testing.T) {
	g := newTestGrid(t)
	gateway, secret := g.open(0, Config{}), "Bearer "+g.token(token.Claims{Role: token.Operate})
	b, err := gateway.bearers.check(secret, time.Now())
	if err != nil {
		t.Fatal(err)
	}
	g.change(func() { g.noAnswers = true })
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	body, sender := io.Pipe()
	defer sender.Close()
	running.Go(func() {
		defer cancel()
		request, _ := http.NewRequest(http.MethodPost, gateway.url+apiv1connect.GridListMovesProcedure, body)
		request.Header = http.Header{"Authorization": {secret}, "Content-Type": {"application/json"}}
		if response, err := http.DefaultClient.Do(request); err != nil {
			t.Error(err)
		} else if response.Body.Close(); response.StatusCode != http.StatusServiceUnavailable {
			t.Error(response.Status)
		}
	})
	io.WriteString(sender, "{}")
	eventually(t, "the request is open", func() bool { return b.open.Load() > 0 })
	running.Go(func() { gateway.Forward(ctx, new(net.TCPAddr)) })
	<-gateway.ctx.Done()
}

// P1827.
func TestARejectsReasonOverGRPCHasNoSpaceAtItsEnd(t *testing.T) {
	g := newTestGrid(t)
	gateway, transport := g.open(0, Config{}), &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	for reason, option := range map[string]connect.ClientOption{"no funds:": connect.WithGRPC(), "no funds: ": connect.WithProtoJSON()} {
		request := connect.NewRequest(&apiv1.CallRequest{Address: "s", Method: "reject", Body: []byte(": ")})
		request.Header().Set("Authorization", "Bearer "+g.token(token.Claims{Role: token.Call}))
		_, err := apiv1connect.NewGridClient(&http.Client{Transport: transport}, gateway.url, option).Call(t.Context(), request)
		if failure, ok := errors.AsType[*connect.Error](err); !ok || failure.Message() != reason {
			t.Errorf("%q, want %q", err, reason)
		}
	}
}
