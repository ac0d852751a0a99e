package apiv1

import "strings"

// Words says who may call a service, as in "it is private".
func (a *Audience) Words() string {
	switch {
	case a.GetAll():
		return "open to all"
	case len(a.GetTenants()) > 0:
		return "open to " + strings.Join(a.Tenants, ", ")
	}
	return "private"
}
