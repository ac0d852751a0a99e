package admin

import (
	"testing"

	apiv1 "meridian/api/v1"
)

func TestEveryProcedureHasARole(t *testing.T) {
	service := apiv1.File_api_v1_grid_proto.Services().ByName("Grid")
	for i := range service.Methods().Len() {
		if procedure := "/" + string(service.FullName()) + "/" + string(service.Methods().Get(i).Name()); Roles[procedure] == "" {
			t.Errorf("%s has no role", procedure)
		}
	}
}
