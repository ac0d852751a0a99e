package admin

import (
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/egress"
	"meridian/internal/platform/limits"
	"meridian/internal/platform/process"
	"meridian/internal/statemachine/registry/request"
	"meridian/sdk/webrules"
)

type egressResponse = connect.Response[apiv1.ListEgressResponse]

// SetEgress allows or denies hosts.
func (s *Server) SetEgress(ctx context.Context, r *connect.Request[apiv1.SetEgressRequest]) (*egressResponse, error) {
	allow, allowErr := canonicalHosts(r.Msg.Allow)
	deny, denyErr := canonicalHosts(r.Msg.Deny)
	if err := cmp.Or(allowErr, denyErr); err != nil {
		return nil, err
	} else if len(allow)+len(deny) == 0 {
		return nil, invalid("name a host to allow or to deny")
	}
	change := &apiv1.SetEgressRequest{Tenant: r.Msg.Tenant, Allow: allow, Deny: deny}
	return s.changeEgress(ctx, &request.Command{Kind: &request.Command_SetEgress{SetEgress: change}}, len(deny) > 0)
}

// SetSecret seals a secret, so that its value goes no further than this gateway's memory.
func (s *Server) SetSecret(ctx context.Context, r *connect.Request[apiv1.SetSecretRequest]) (*egressResponse, error) {
	hosts, err := canonicalHosts(r.Msg.Hosts)
	if err != nil {
		return nil, err
	}
	change := &request.SetSecret{Tenant: cmp.Or(r.Msg.Tenant, Caller(ctx).Tenant)}
	if change.Secret, err = egress.Sealer(s.cfg.Key).Seal(change.Tenant, r.Msg.Name, r.Msg.Value, hosts); err != nil {
		return nil, invalid("%w", err)
	}
	return s.changeEgress(ctx, &request.Command{Kind: &request.Command_SetSecret{SetSecret: change}}, true)
}

// DeleteSecret forgets a secret.
func (s *Server) DeleteSecret(ctx context.Context, r *connect.Request[apiv1.DeleteSecretRequest]) (*egressResponse, error) {
	change := &request.SetSecret{Tenant: cmp.Or(r.Msg.Tenant, Caller(ctx).Tenant), Secret: &request.SealedSecret{Name: r.Msg.Name}}
	return s.changeEgress(ctx, &request.Command{Kind: &request.Command_SetSecret{SetSecret: change}}, true)
}

// ResumeEgress ends the hold of a restored grid.
func (s *Server) ResumeEgress(ctx context.Context, _ *connect.Request[apiv1.ResumeEgressRequest]) (*egressResponse, error) {
	if _, err := s.changeEgress(ctx, &request.Command{Kind: &request.Command_ResumeEgress{ResumeEgress: true}}, false); err != nil {
		return nil, err
	}
	return s.ListEgress(ctx, connect.NewRequest(new(apiv1.ListEgressRequest)))
}

// ListEgress describes the rules that the caller may see.
func (s *Server) ListEgress(ctx context.Context, r *connect.Request[apiv1.ListEgressRequest]) (*egressResponse, error) {
	list := new(request.EgressRulesList)
	_, err := s.query(ctx, &request.Query{Kind: &request.Query_Egress{Egress: r.Msg}}, list, queryTimeout)
	return respond(s.describeEgress(list), err)
}

// changeEgress waits out the gateways' old rules, if the change takes something away. They ask at once for what their rules lack.
func (s *Server) changeEgress(ctx context.Context, c *request.Command, takesAway bool) (*egressResponse, error) {
	list := new(request.EgressRulesList)
	if err := s.submit(ctx, c, list, commandTimeout); err != nil {
		return nil, err
	}
	if takesAway && !process.Sleep(ctx, limits.Default().Sender.RulesAge.Get()) {
		return nil, unavailable("the change is saved, and the request ended before all gateways went by it")
	}
	return respond(s.describeEgress(list), nil)
}

func (s *Server) describeEgress(list *request.EgressRulesList) *apiv1.ListEgressResponse {
	response := &apiv1.ListEgressResponse{Held: list.Held}
	for _, rules := range list.Tenants {
		view := &apiv1.Egress{Tenant: rules.Tenant, Hosts: rules.Hosts}
		for _, secret := range rules.Secrets {
			view.Secrets = append(view.Secrets, &apiv1.Secret{Name: secret.Name, Hosts: secret.Hosts, Unreadable: !egress.Sealer(s.cfg.Key).HasSealed(secret)})
		}
		response.Tenants = append(response.Tenants, view)
	}
	return response
}

func canonicalHosts(given []string) (hosts []string, err error) {
	if most := limits.Default().Egress.MaxHosts.Get(); len(given) > most {
		return nil, invalid("a request may name %d hosts", most)
	}
	for _, text := range given {
		host, err := webrules.CanonicalHost(text)
		if err != nil {
			return nil, invalid("%w", err)
		}
		hosts = append(hosts, host)
	}
	slices.Sort(hosts)
	return slices.Compact(hosts), nil
}
