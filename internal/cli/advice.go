package cli

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"connectrpc.com/connect"

	"meridian/client"
)

// advise puts what to do next on the line after an error.
func advise(err error, format string, args ...any) error {
	return fmt.Errorf("%w\n%s", err, fmt.Sprintf(format, args...))
}

// What to do about failures that calls and other requests have in common.
const (
	checkToken   = `Check --token and MERIDIAN_TOKEN: the token may have expired or been revoked. "meridian token create" makes a new one.`
	checkRole    = `Use a token with a stronger role: "meridian token --help" lists the roles.`
	checkAddress = `"meridian services" lists the services, and "meridian deploy" makes one. Name a class's instance as CLASS@KEY.`
	checkStatus  = `"meridian status" says what the grid is waiting for. --timeout sets how long a command waits.`
)

// apiError is an error of the API without its code in the text.
type apiError struct{ error }

func (e apiError) Error() string { return printable(reason(e.error)) }
func (e apiError) Unwrap() error { return e.error }

func reason(err error) string {
	if e, ok := errors.AsType[*connect.Error](err); ok && e.Message() != "" {
		return e.Message()
	}
	return err.Error()
}

// untrusted reports whether a gateway's certificate was refused, so that nothing was sent to it.
func untrusted(err error) bool {
	_, is := errors.AsType[*tls.CertificateVerificationError](err)
	return is
}

func certificateAdvice(err error) string {
	if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); ok && invalid.Reason == x509.Expired {
		return "Check this machine's clock. If that is right, give the gateway, or its proxy, a certificate that is valid now."
	} else if _, ok := errors.AsType[x509.HostnameError](err); ok {
		return "The gateway's certificate must name the host in --endpoint."
	}
	return "Give the grid's authority with --ca, or MERIDIAN_CA."
}

func refusedByProxy(err error) bool {
	proxy, is := errors.AsType[*client.ProxyError](err)
	return is && proxy.Refused()
}

// barredByProxy is true even if the request is in doubt. A proxy's rules won't change while a command waits.
func barredByProxy(err error) bool {
	proxy, is := errors.AsType[*client.ProxyError](err)
	return is && (proxy.Status == http.StatusUnauthorized || proxy.Status == http.StatusForbidden || proxy.Status == http.StatusGone)
}

// explain adds what to do next to an error of the API.
func (r *remote) explain(err error) error {
	text := apiError{err}
	if untrusted(err) {
		return advise(text, "%s", certificateAdvice(err))
	}
	if unreachable(err) {
		return r.noGateway(text)
	}
	if refusedByProxy(err) {
		return advise(text, "The grid has not seen this request. Check --endpoint, and the proxy's limits and rules: docs/deploy.md says what it must let through.")
	}
	if barredByProxy(err) {
		return advise(fmt.Errorf("the request may or may not take effect: %w", text), "Check the proxy's rules and its error pages: docs/deploy.md says what it must let through.")
	}
	switch connect.CodeOf(err) {
	case connect.CodeUnauthenticated:
		return advise(text, checkToken)
	case connect.CodePermissionDenied:
		return advise(text, checkRole)
	case connect.CodeNotFound:
		return advise(text, `"meridian services", "meridian status" and "meridian moves" list what there is.`)
	case connect.CodeAlreadyExists:
		return advise(text, `Choose another address, or give that service new code with "meridian upgrade".`)
	case connect.CodeCanceled:
		return advise(text, "The grid may have had the request already.")
	case connect.CodeUnavailable, connect.CodeDeadlineExceeded:
		return advise(fmt.Errorf("no answer within %v, so the request may or may not take effect: %w", r.config.Timeout, text), checkStatus)
	case connect.CodeResourceExhausted:
		return advise(text, "Nothing was changed. Ask for less, or try again later.")
	}
	return advise(text, "See %q.", r.cmd.CommandPath()+" --help")
}

func (r *remote) noGateway(err error) error {
	if r.dir != "" {
		return advise(fmt.Errorf("the grid in %s is not running: %w", r.dir, err), `Start it again from its disks with "meridian up --detach".`)
	}
	return advise(fmt.Errorf("no gateway answers at %s: %w", strings.Join(r.config.Gateways, ", "), err), "Check --endpoint, and that the gateways are running.")
}
