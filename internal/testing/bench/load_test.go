package bench

import (
	"context"
	"testing"

	"meridian/client"
)

func TestOnlyACallThatHadNoEffectIsMadeAgain(t *testing.T) {
	answers := []*client.Error{{Kind: client.ErrRefused, Retryable: true}, {Kind: client.ErrRefused, Retryable: true}, {Kind: client.ErrOutcomeUnknown}}
	_, err := callUntilTaken(t.Context(), func(context.Context, string, string, []byte) (_ client.Reply, err error) {
		err, answers = answers[0], answers[1:]
		return client.Reply{}, err
	}, "a", "m", nil)
	if !unknown(err) {
		t.Errorf("got %v", err)
	}
}
