package grid

import (
	"bytes"
	"fmt"
	"strings"
)

// A Caller says who has made a client's call. The gateway takes it from the call's token, so no client can choose it.
// It is a byte of flags, and then TENANT:SUBJECT. The empty one has no tenant and no subject.
type Caller []byte

// MaxCallerBytes bounds a Caller.
const MaxCallerBytes = 1 + MaxTenantBytes + 1 + MaxSubjectBytes

const (
	MaxTenantBytes  = 32  // of a tenant's name
	MaxSubjectBytes = 128 // of a token's subject
)

const operatorFlag = 1

// NewCaller takes an empty tenant for a token that has none.
func NewCaller(tenant, subject string, operator bool) Caller {
	c := Caller("\x00" + tenant + ":" + subject)
	if operator {
		c[0] = operatorFlag
	}
	return c
}

// Operator reports whether the caller may call any tenant's services.
func (c Caller) Operator() bool { return len(c) > 0 && c[0]&operatorFlag != 0 }

// Identity returns TENANT:SUBJECT, or nothing.
func (c Caller) Identity() []byte { return c[min(1, len(c)):] }

// Tenant returns the name of the caller's tenant, or nothing.
func (c Caller) Tenant() []byte {
	identity := c.Identity()
	return identity[:max(0, bytes.IndexByte(identity, ':'))]
}

// Prefix returns the name of the only tenant that can own an address, or "". There may be no such tenant.
func Prefix(address string) string { return address[:max(0, strings.IndexByte(address, ':'))] }

// CheckTenant checks a tenant's name. It has no capitals, so that no two names differ only in those.
func CheckTenant(name string) error {
	letter := func(c rune) bool { return 'a' <= c && c <= 'z' || '0' <= c && c <= '9' }
	if name == "" || len(name) > MaxTenantBytes || !letter(rune(name[0])) ||
		strings.ContainsFunc(name, func(c rune) bool { return !letter(c) && !strings.ContainsRune("._-", c) }) {
		return fmt.Errorf("%.64q is not a tenant's name: use up to %d small letters and digits, and after the first also . _ -", name, MaxTenantBytes)
	}
	return nil
}

// TenantRevocation returns the id that ends all of a tenant's tokens, once it is among those of the revoked ones.
func TenantRevocation(tenant string) string { return "tenant:" + tenant }

// OverQuotaOf begins every refusal for a quota.
func OverQuotaOf(tenant, quota string) string {
	return fmt.Sprintf("the tenant %q has reached its quota of %s", tenant, quota)
}
