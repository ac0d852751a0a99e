//go:build slow

package misuse

import (
	"bytes"
	"testing"

	apiv1 "meridian/api/v1"
)

// Where gives any token a service's hash, so a hash must not be enough to deploy.
func TestADeployTokenCannotReadAnotherSubjectsCode(t *testing.T) {
	s := openWith(t, 1)
	code, err := module()
	s.must(err)
	mallory := s.dial(s.token("mallory", "deploy")).Grid()
	where, err := mallory.Where(t.Context(), connectRequest(&apiv1.WhereRequest{Address: "calm"}))
	s.must(err)
	if _, err := mallory.Deploy(t.Context(), connectRequest(&apiv1.DeployRequest{
		Module: &apiv1.Module{Hash: where.Msg.Service.Module}, Services: []*apiv1.NewService{{Address: "mine"}},
	})); err != nil {
		return
	}
	export, err := mallory.Export(t.Context(), connectRequest(&apiv1.ExportRequest{Address: "mine", DataOnly: true}))
	for s.must(err); export.Receive(); {
		if bytes.Equal(export.Msg().GetHead().GetModule().GetCode(), code) {
			t.Error("mallory has read the operator's code")
		}
	}
}
