package admin

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/router"
	"meridian/internal/identity/token"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/tracing/stall"
)

// Only an operator sees all. For any other caller, Server.query and Server.ask leave out other tenants' services, so a
// procedure never learns of them. What is left is text that names services, and a censor goes through that.

// scopeOf returns the tenant whose services a request may see, which is "" for those that have none. It returns nil for an operator,
// and for the server's own work.
func scopeOf(ctx context.Context) *string {
	c, ok := ctx.Value(callerKey{}).(token.Claims)
	if !ok || c.Role.Allows(token.Operate) || c.Role == "" {
		return nil
	}
	return &c.Tenant
}

// scoped returns a question for a group as the request may put it.
func scoped(ctx context.Context, q *control.Question) *control.Question {
	if tenant := scopeOf(ctx); tenant != nil && q.GetLoad() != nil {
		q = proto.CloneOf(q)
		q.GetLoad().Tenant = tenant
	}
	return q
}

// visible takes the rows that a request may not see out of a report.
func visible(ctx context.Context, report *control.Report) *control.Report {
	if tenant, rows := scopeOf(ctx), report.Rows; tenant != nil && rows != nil {
		rows.Rows = slices.DeleteFunc(rows.Rows, func(r *control.Row) bool { return r.Access.GetTenant() != *tenant })
	}
	return report
}

// A censor hides other tenants' addresses from one request.
type censor struct {
	ctx    context.Context
	router *router.Router
	tenant *string
	hidden map[string]bool // by the addresses that it has looked up
}

func (s *Server) censor(ctx context.Context) censor {
	return censor{ctx, s.cfg.Router, scopeOf(ctx), map[string]bool{}}
}

// hides needs the table only for a caller with no tenant, whose own addresses may have colons too. In doubt, it hides.
func (c censor) hides(address string) bool {
	switch prefix := grid.Prefix(address); {
	case c.tenant == nil || prefix == *c.tenant:
		return false
	case *c.tenant != "":
		return true
	}
	if class, _, isInstance := grid.CutInstance([]byte(address)); isInstance {
		address = grid.PartitionAddress(string(class), 0)
	}
	if _, known := c.hidden[address]; !known {
		row, err := await(c.ctx, func(done func(*control.Row, error)) { c.router.Resolve(address, glanceTimeout, done) })
		c.hidden[address] = row.GetAccess().GetTenant() != "" || err != nil && !errors.Is(err, router.ErrUnknownAddress)
	}
	return c.hidden[address]
}

var (
	// A line of the status that is about one service names that first.
	lineSubject   = regexp.MustCompile(`^(?:group \d+: )?(?:move \d+ of )?(\S*)`)
	tenantAddress = regexp.MustCompile(`[\w.-]+:[\w.:-]+(?:#\d+|@)?`)
)

// lines leaves a tenant only those about its own services: any word in the others might be an address that has no tenant.
func (c censor) lines(lines []string) []string {
	return slices.DeleteFunc(lines, func(line string) bool {
		if c.tenant != nil && *c.tenant != "" {
			return c.hides(lineSubject.FindStringSubmatch(line)[1])
		}
		line, _, _ = strings.Cut(line, " has handlers that fail") // the rest is that service's own words, by which it could test addresses
		return slices.ContainsFunc(tenantAddress.FindAllString(line, -1), func(word string) bool {
			return c.hides(word) || c.hides(strings.TrimRight(word, ".:"))
		})
	})
}

func (c censor) address(address string) string {
	if address != "" && c.hides(address) {
		return "another tenant's service"
	}
	return address
}

// explanation takes nil too.
func (c censor) explanation(e *apiv1.Explanation) {
	if e == nil {
		return
	}
	e.Caller, e.Address = c.address(e.Caller), c.address(e.Address)
	for _, share := range e.Shares {
		if address, ok := strings.CutPrefix(share.Detail, stall.HandlerOf); ok {
			share.Detail = stall.HandlerOf + c.address(address)
		}
	}
}

// censorStatus leaves a tenant only how well each group is. The figures would show what the others do.
func (s *Server) censorStatus(ctx context.Context, status *apiv1.StatusResponse) *apiv1.StatusResponse {
	c := s.censor(ctx)
	status.Stuck, status.Refusing = c.lines(status.Stuck), c.lines(status.Refusing)
	for _, g := range status.Groups {
		g.Stuck, g.Refusing = c.lines(g.Stuck), c.lines(g.Refusing)
		if g.Load != nil {
			g.Load.OverdueServices = c.overdue(g.Load.OverdueServices)
		}
	}
	if !Caller(ctx).Role.Allows(token.Operate) {
		for _, w := range status.Backups.GetSchedules() {
			w.Place = ""
		}
	}
	if Caller(ctx).Tenant == "" {
		return status
	}
	own := new(apiv1.ListServicesResponse)
	_, err := s.query(watching(ctx), &request.Query{Kind: &request.Query_Services{Services: &apiv1.ListServicesRequest{Limit: 1}}}, own, glanceTimeout)
	brief := &apiv1.StatusResponse{Condition: status.Condition, Stuck: status.Stuck, Refusing: status.Refusing, Version: status.Version, Services: own.Total, RegistrySilent: err != nil}
	for _, g := range status.Groups {
		group := &apiv1.GroupStatus{Name: g.Name, Group: g.Group, Condition: g.Condition, Leader: g.Leader, Draining: g.Draining, Stuck: g.Stuck, Refusing: g.Refusing}
		for _, r := range g.Replicas {
			group.Replicas = append(group.Replicas, &apiv1.ReplicaStatus{Index: r.Index, Role: r.Role, Ready: r.Ready})
		}
		brief.Groups = append(brief.Groups, group)
	}
	return brief
}
