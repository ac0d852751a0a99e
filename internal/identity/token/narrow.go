package token

import (
	"cmp"
	"fmt"
)

// A Rule gives the least role that something needs, of a token with no tenant and of a tenant's.
type Rule struct{ Role, OfTenant Role }

// Needs returns the rule that asks the same of both.
func Needs(role Role) Rule { return Rule{role, role} }

// For returns the least role for a token with these claims.
func (r Rule) For(c *Claims) Role {
	if c.Tenant != "" {
		return r.OfTenant
	}
	return r.Role
}

// Narrow fits the claims of a new token within those of the tenant's token that makes it. What they leave open is inherited.
func (c *Claims) Narrow(parent *Claims) error {
	c.Tenant, c.Rate, c.InFlight = cmp.Or(c.Tenant, parent.Tenant), cmp.Or(c.Rate, parent.Rate), cmp.Or(c.InFlight, parent.InFlight)
	if c.Expires.After(parent.Expires) {
		c.Expires = parent.Expires
	}
	wider := func(format string, limit any) error {
		return fmt.Errorf("a token can't make a wider one, and this one "+format, limit)
	}
	switch inFlight := cmp.Or(parent.InFlight, DefaultInFlight); {
	case c.Tenant != parent.Tenant:
		return wider("is of the tenant %q", parent.Tenant)
	case !parent.Role.Allows(c.Role):
		return wider("has the role %s", parent.Role)
	case parent.Rate > 0 && c.Rate > parent.Rate:
		return wider("has a rate of %d", parent.Rate)
	case c.InFlight > inFlight:
		return wider("may have %d calls in flight", inFlight)
	}
	return nil
}
