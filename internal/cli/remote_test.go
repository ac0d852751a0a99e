package cli

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/client"
)

func TestARefusalAtTheDoorDoesNotSpeakForAnEarlierCopy(t *testing.T) {
	for _, refusal := range []connect.Code{connect.CodeResourceExhausted, connect.CodeUnauthenticated, connect.CodeInternal} {
		t.Run(refusal.String(), func(t *testing.T) { refuseTheResend(t, refusal) })
	}
}

func refuseTheResend(t *testing.T, refusal connect.Code) {
	var keys []string
	codes := []connect.Code{connect.CodeUnavailable, refusal}
	pin := func(_ context.Context, r *connect.Request[apiv1.PinRequest]) (*connect.Response[apiv1.PinResponse], error) {
		keys = append(keys, r.Header().Get(apiv1.KeyHeader))
		return nil, connect.NewError(codes[len(keys)-1], errors.New("no"))
	}
	_, err := ask(t.Context(), &remote{config: client.Config{Timeout: time.Minute}, errOut: io.Discard}, pin, new(apiv1.PinRequest))
	if err == nil || !strings.Contains(err.Error(), "may have taken effect") || strings.Contains(err.Error(), "Nothing was changed") {
		t.Errorf("the error is %v", err)
	}
	if keys[0] == "" || keys[0] != keys[1] {
		t.Errorf("the copies had the keys %q", keys)
	}
}
