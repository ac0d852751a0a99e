package rollout_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"meridian/client"
	"meridian/internal/node/rollout"
	"meridian/internal/replica/formats"
)

func TestAGatewayThatLacksTheProcedureIsCalledTooOld(t *testing.T) {
	gateway := httptest.NewUnstartedServer(http.NotFoundHandler())
	gateway.Config.Protocols = new(http.Protocols)
	gateway.Config.Protocols.SetUnencryptedHTTP2(true)
	gateway.Start()
	defer gateway.Close()
	c, err := client.New(client.Config{Gateways: []string{gateway.URL}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if _, err := (&rollout.Rollout{API: c.Grid()}).Run(t.Context()); !errors.Is(err, formats.ErrTooOld) {
		t.Error(err)
	}
}
