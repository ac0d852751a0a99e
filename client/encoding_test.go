package client

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
)

// S4124.
func TestARequestThatCannotBeEncodedIsNotInDoubt(t *testing.T) {
	gateway := httptest.NewServer(http.NotFoundHandler())
	defer gateway.Close()
	c, err := New(Config{Gateways: []string{gateway.URL}, Token: "token"})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	_, err = c.Grid().IssueToken(t.Context(), connect.NewRequest(&apiv1.IssueTokenRequest{Subject: "Jos\xe9"}))
	if connect.CodeOf(err) != connect.CodeInvalidArgument || !strings.Contains(err.Error(), "UTF-8") {
		t.Errorf("got %v", err)
	}
}
