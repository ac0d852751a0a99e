package outcome

// ProblemType is the media type of a Problem.
const ProblemType = "application/problem+json"

// A Problem is the body of an HTTP response that is not a reply (RFC 9457).
type Problem struct {
	Title  string `json:"title"`
	Status int    `json:"status"`
	Detail string `json:"detail,omitempty"`
	// Code is the name of a Code, except that all of kind Unknown are "outcome_unknown": a caller that
	// looks only here can't take one of them for a call that had no effect. Reason then has the name.
	Code      string `json:"code"`
	Reason    string `json:"reason,omitempty"`
	Kind      Kind   `json:"kind"`
	Retryable bool   `json:"retryable"`
}

// Problem describes c.
func (c Code) Problem(detail string) Problem {
	p := Problem{Title: c.Title(), Status: c.HTTPStatus(), Detail: detail, Code: c.String(), Kind: c.Kind(), Retryable: c.Retryable()}
	if p.Kind == Unknown {
		p.Code, p.Reason = string(Unknown), p.Code
	}
	return p
}
