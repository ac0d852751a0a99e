package sandbox

import "errors"

// An Engine compiles modules and makes Programs of them.
type Engine struct{}

// NewEngine returns an Engine that keeps compiled code in cacheDir.
func NewEngine(cacheDir string) (*Engine, error) { return &Engine{}, nil }

// Load returns a new instance of a module.
func (e *Engine) Load(code []byte) (Program, error) { return nil, errors.ErrUnsupported }

// Check reports whether Load would accept a module.
func (e *Engine) Check(code []byte) error { return errors.ErrUnsupported }

// Close frees the Engine and its Programs.
func (e *Engine) Close() error { return nil }
