package admin

import (
	"meridian/api/v1/apiv1connect"
	"meridian/internal/identity/token"
)

// tenantRoles lists the procedures that show and change nothing of other tenants', with the least role for a tenant's token.
// Any other is for operators alone, whatever Roles says. Before adding one, make it go by privacy.go, and try it in e2e/tenants_test.go.
var tenantRoles = map[string]token.Role{
	apiv1connect.GridCallProcedure:  token.Call,
	apiv1connect.GridQueryProcedure: token.Call,
	apiv1connect.GridWhereProcedure: token.Any,

	apiv1connect.GridListServicesProcedure: token.View,
	apiv1connect.GridListMovesProcedure:    token.View,
	apiv1connect.GridWaitsProcedure:        token.View,
	apiv1connect.GridExplainProcedure:      token.View,
	apiv1connect.GridSlowCallsProcedure:    token.View,
	apiv1connect.GridStatusProcedure:       token.View,
	apiv1connect.GridTopProcedure:          token.View,
	apiv1connect.GridListTenantsProcedure:  token.View,
	apiv1connect.GridListEgressProcedure:   token.View,
	apiv1connect.GridUsageProcedure:        token.View,
	apiv1connect.GridPlanProcedure:         token.Operate, // which no tenant's token has
	apiv1connect.GridGetAutopilotProcedure: token.Operate,
	apiv1connect.GridDirectoryProcedure:    token.Operate,

	apiv1connect.GridDeployProcedure:        token.Deploy,
	apiv1connect.GridUpgradeProcedure:       token.Deploy,
	apiv1connect.GridDeleteProcedure:        token.Deploy,
	apiv1connect.GridExportProcedure:        token.Deploy,
	apiv1connect.GridImportProcedure:        token.Deploy,
	apiv1connect.GridLogsProcedure:          token.Deploy,
	apiv1connect.GridAbandonProcedure:       token.Deploy,
	apiv1connect.GridInspectProcedure:       token.Deploy,
	apiv1connect.GridSetAudienceProcedure:   token.Deploy,
	apiv1connect.GridSetSecretProcedure:     token.Deploy,
	apiv1connect.GridDeleteSecretProcedure:  token.Deploy,
	apiv1connect.GridSetTenantProcedure:     token.Deploy,
	apiv1connect.GridAddUserKeyProcedure:    token.Deploy,
	apiv1connect.GridRemoveUserKeyProcedure: token.Deploy,
	apiv1connect.GridIssueTokenProcedure:    token.Deploy,
	apiv1connect.GridRevokeTokenProcedure:   token.Deploy,
	apiv1connect.GridListTokensProcedure:    token.Deploy,
}

// RuleFor says who may use a procedure, if anyone may.
func RuleFor(procedure string) (token.Rule, bool) {
	role, known := Roles[procedure]
	return ruleOf(procedure, role), known
}

func ruleOf(procedure string, role token.Role) token.Rule {
	if ofTenant, ok := tenantRoles[procedure]; ok {
		return token.Rule{Role: role, OfTenant: ofTenant}
	}
	return token.Needs(token.Operate)
}

// RunsHandler reports whether a procedure is a call or a query, which the gateway serves itself.
func RunsHandler(procedure string) bool {
	return procedure == apiv1connect.GridCallProcedure || procedure == apiv1connect.GridQueryProcedure
}
