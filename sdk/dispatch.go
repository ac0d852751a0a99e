package sdk

import "errors"

func (s *Service) call(c *Context, method string, body []byte) ([]byte, error) {
	if handler := s.Calls[method]; handler != nil {
		return handler(c, body)
	}
	return nil, errors.New("unknown method " + method)
}

func (s *Service) outcome(c *Context, name string, o Outcome) error {
	if handler := s.Outcomes[name]; handler != nil {
		return handler(c, o)
	}
	return errors.New("unknown outcome handler " + name)
}

func (s *Service) timer(c *Context, name string, body []byte) error {
	if handler := s.Timers[name]; handler != nil {
		return handler(c, body)
	}
	return errors.New("unknown timer handler " + name)
}
