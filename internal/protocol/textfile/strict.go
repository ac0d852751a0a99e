package textfile

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
	"github.com/pelletier/go-toml/v2"
)

// Both readers hold one rule: every key in a file takes effect, or the file is refused. A key's case doesn't matter. So
// a key is refused if it is unknown, or if its table already has it in any case.

// jsonRules reads what encoding/json writes. That package itself lets the last of two equal keys win, and stops at the end of the first value.
var jsonRules = json.JoinOptions(
	jsonv1.DefaultOptionsV1(), jsonv1.ReportErrorsWithLegacySemantics(false),
	jsontext.AllowDuplicateNames(false), json.RejectUnknownMembers(true),
)

// JSON decodes text into v. An error names its line.
func JSON(text []byte, v any) error {
	err := json.Unmarshal(text, v, jsonRules)
	var offset int64
	var at jsontext.Pointer
	// An outer error is taken first, since one from a type that decodes itself counts its lines from that value.
	if wrong, ok := errors.AsType[*json.SemanticError](err); ok {
		offset, at, err = wrong.ByteOffset, wrong.JSONPointer, wrong.Err
		if err == nil || err == strconv.ErrSyntax || err == strconv.ErrRange {
			err = fmt.Errorf("the value doesn't fit the type %v", wrong.GoType)
		}
	} else if wrong, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		offset, at, err = wrong.ByteOffset, wrong.JSONPointer, wrong.Err
	} else {
		return err
	}
	problem := &jsonError{1 + bytes.Count(text[:min(offset, int64(len(text)))], []byte("\n")), err}
	if inner, ok := errors.AsType[*jsonError](err); ok {
		problem.line, problem.err = problem.line+inner.line-1, inner.err
	}
	switch {
	case err == json.ErrUnknownName:
		problem.err = fmt.Errorf("unknown field %q", at.LastToken())
	case err == jsontext.ErrDuplicateName:
		problem.err = fmt.Errorf("the key %q is given twice", at.LastToken())
	case problem.err == err && at != "":
		problem.err = fmt.Errorf("in %q: %w", strings.Join(slices.Collect(at.Tokens()), "."), err)
	}
	return problem
}

type jsonError struct {
	line int
	err  error
}

func (e *jsonError) Error() string { return fmt.Sprintf("line %d: %v", e.line, e.err) }
func (e *jsonError) Unwrap() error { return e.err }

// TOML decodes text into v. An error names its line, or its keys.
func TOML(text []byte, v any) error {
	// To TOML, keys that differ in case are two. The decoder gives both to one field, and the second would replace the first.
	var asWritten any
	if err := toml.Unmarshal(text, &asWritten); err != nil {
		return locate(err)
	}
	if err := checkSpellings(asWritten, ""); err != nil {
		return err
	}
	return locate(toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(v))
}

// checkSpellings refuses a table that has a key in two cases.
func checkSpellings(value any, path string) error {
	switch value := value.(type) {
	case []any:
		for _, element := range value {
			if err := checkSpellings(element, path); err != nil {
				return err
			}
		}
	case map[string]any:
		spelt := map[string]string{}
		for _, key := range slices.Sorted(maps.Keys(value)) {
			if other, ok := spelt[strings.ToLower(key)]; ok {
				return fmt.Errorf("the keys %q and %q differ only in case: spell them alike", path+other, path+key)
			}
			spelt[strings.ToLower(key)] = key
			if err := checkSpellings(value[key], path+key+"."); err != nil {
				return err
			}
		}
	}
	return nil
}

// locate adds the line and the key to an error of TOML's decoder.
func locate(err error) error {
	if strict, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		var all []error
		for _, e := range strict.Errors {
			line, _ := e.Position()
			all = append(all, fmt.Errorf("line %d: unknown key %s", line, strings.Join(e.Key(), ".")))
		}
		return errors.Join(all...)
	}
	if e, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := e.Position()
		return fmt.Errorf("line %d: %w", line, err)
	}
	return err
}
